//! What sync relies on, in seeded random histories with gaps and late arrivals, under the spec's
//! resolver and an arbitrary one.

use std::collections::HashSet;

use crate::{cases, receive, room_for};
use halyard_graph::{
    Change, StandardResolver,
    testing::{ArbitraryResolver, History, LOCAL_USERS, MemoryRoom, WholeState},
};
use halyard_model::{Membership, StateKey, Visibility};
use ruma::OwnedEventId;

struct Commit {
    change: Change,
    state_after: WholeState,
    /// Every event that has been delivered so far, in any role.
    held: HashSet<OwnedEventId>,
}

fn for_each_run(check: impl Fn(u64, &History, &MemoryRoom, &[Commit])) {
    for (seed, version) in cases() {
        let history = History::random(seed, version, 60);
        for mut room in
            [room_for(&history, StandardResolver), room_for(&history, ArbitraryResolver)]
        {
            let (mut held, mut refused) = (HashSet::new(), HashSet::new());
            let mut commits = Vec::new();
            for mut request in history.deliveries(seed, true) {
                let (answer, _) = room.clone().turn(|graph| graph.receive(&request)).unwrap();
                history.bridge_missing(&mut request, &answer, &refused);
                let (rejected, change) = receive(&mut room, &request);
                refused.extend(rejected.into_iter().map(|(id, _)| id));
                held.extend(
                    request.events.into_iter().chain(request.outliers).map(|event| event.id),
                );
                commits.push(Commit {
                    change,
                    state_after: room.current_state(),
                    held: held.clone(),
                });
            }
            check(seed, &history, &room, &commits);
        }
    }
}

#[test]
fn deltas_fold_to_current_state_between_every_pair_of_commits() {
    for_each_run(|seed, _, _, commits| {
        let starts = commits.iter().map(|commit| commit.state_after.clone());
        for (since, mut state) in [WholeState::new()].into_iter().chain(starts).enumerate() {
            for commit in &commits[since..] {
                for delta in &commit.change.deltas {
                    let old = match &delta.new {
                        Some(new) => state.insert(delta.key.clone(), new.id.clone()),
                        None => state.remove(&delta.key),
                    };
                    assert_eq!(old.as_ref(), delta.old.as_ref().map(|old| &old.id), "seed {seed}");
                    assert_ne!(old.as_ref(), delta.new.as_ref().map(|new| &new.id), "seed {seed}");
                }
                assert_eq!(state, commit.state_after, "seed {seed}");
            }
        }
    });
}

/// If it holds over the whole timeline, it holds for the part between any two commits.
#[test]
fn no_event_is_shown_twice_or_before_one_that_it_references() {
    for_each_run(|seed, history, _, commits| {
        let mut in_timeline = HashSet::new();
        let mut shown: Vec<&OwnedEventId> = Vec::new();
        for commit in commits {
            for entry in &commit.change.timeline {
                let event = &entry.event.id;
                assert!(in_timeline.insert(event), "seed {seed}: {event} came twice");
                if entry.backfill {
                    continue;
                }
                // Nobody can follow references through an event that they have never seen.
                let mut referenced = HashSet::new();
                let mut pending = shown.clone();
                while let Some(next) = pending.pop() {
                    let held =
                        history.references(next).filter(|cited| commit.held.contains(*cited));
                    pending.extend(held.filter(|cited| referenced.insert(*cited)));
                }
                assert!(
                    !referenced.contains(event),
                    "seed {seed}: {event} came after a descendant"
                );
                shown.push(event);
            }
        }
    });
}

#[test]
fn audiences_follow_each_events_own_state() {
    for_each_run(|seed, history, room, commits| {
        let visibility_key = StateKey::new("m.room.history_visibility", "");
        for (commit, entry) in commits
            .iter()
            .flat_map(|commit| commit.change.timeline.iter().map(move |entry| (commit, entry)))
        {
            let before = room.state_before(&entry.event.id).unwrap();
            let mut after = before.clone();
            after.extend(entry.event.slot().map(|key| (key, entry.event.id.clone())));
            let visibility = |state| -> Visibility {
                history.field(state, &visibility_key, "history_visibility").unwrap_or_default()
            };
            let visibility = visibility(&before).min(visibility(&after));
            for (user, joined_later) in
                LOCAL_USERS.into_iter().flat_map(|user| [(user, false), (user, true)])
            {
                let membership =
                    |state| history.field(state, &StateKey::member(user), "membership");
                let after_commit = membership(&commit.state_after);
                let joined_since = joined_later || after_commit == Some(Membership::Join);
                let admits = |state| visibility.admits(membership(state), joined_since);
                assert_eq!(
                    entry.audience.includes(user.try_into().unwrap(), after_commit, joined_later),
                    admits(&before) || admits(&after),
                    "seed {seed}: {user} and {}",
                    entry.event.id
                );
            }
        }
    });
}
