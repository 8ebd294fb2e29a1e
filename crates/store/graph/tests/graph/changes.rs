//! What sync relies on, in seeded random histories with gaps and late arrivals, under the spec's
//! resolver and an arbitrary one.

use std::collections::HashSet;

use crate::{cases, failing::failing_on_claims, receive, room_for};
use halyard_graph::{
    Change, StandardResolver,
    testing::{ArbitraryResolver, History, LOCAL_USERS, MemoryRoom, WholeState},
};
use halyard_model::{Membership, StateKey, TimelineEvent, Visibility};
use ruma::OwnedEventId;
use serde_json::Value;

struct Commit {
    change: Change,
    state_after: WholeState,
    /// Every event that has been delivered so far, in any role.
    held: HashSet<OwnedEventId>,
    placed: HashSet<OwnedEventId>,
    has_one_tip: bool,
}

fn for_each_run(check: impl Fn(u64, &History, &MemoryRoom, &[Commit])) {
    for (seed, version) in cases() {
        let history = History::random(seed, version, 60);
        for (mut room, is_arbitrary) in [
            (room_for(&history, StandardResolver), false),
            (room_for(&history, ArbitraryResolver), true),
        ] {
            let (mut held, mut failed) = (HashSet::new(), HashSet::new());
            let mut commits = Vec::new();
            for mut request in history.deliveries(seed, true) {
                let (answer, _) = room.clone().turn(|graph| graph.receive(&request)).unwrap();
                history.bridge_missing(&mut request, &answer, &failed);
                let earlier = room.clone();
                let (rejected, change) = receive(&mut room, &request);
                let rejected = Vec::from_iter(rejected.into_iter().map(|(id, _)| id));
                failed.extend(rejected.iter().cloned());
                let ids = request.events.iter().map(|event| event.id.clone());
                let is_lost =
                    |id: &OwnedEventId| room.state_before(id).is_none() && !failed.contains(id);
                let lost = Vec::from_iter(ids.filter(is_lost));
                if !lost.is_empty() {
                    let failing =
                        failing_on_claims(&history, &request, &rejected, &earlier, is_arbitrary);
                    assert!(lost.iter().all(|id| failing.contains(id)), "seed {seed}: {lost:?}");
                    let is_shown = |id| change.timeline.iter().any(|it| it.event.id == id);
                    assert!(!lost.iter().cloned().any(is_shown), "seed {seed}: {lost:?}");
                    failed.extend(lost);
                }
                held.extend(
                    request.events.into_iter().chain(request.outliers).map(|event| event.id),
                );
                let placed = held.iter().filter(|id| room.state_before(id).is_some());
                commits.push(Commit {
                    placed: placed.cloned().collect(),
                    change,
                    state_after: room.current_state(),
                    held: held.clone(),
                    has_one_tip: room.tips().len() == 1,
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

/// The events that rest on a claim, as the docs define them: one that is placed without a parent, other
/// than our join, and those built on it, up to an event of ours or until one tip is left.
fn on_claims(history: &History, room: &MemoryRoom, commits: &[Commit]) -> HashSet<OwnedEventId> {
    let mut resting = HashSet::new();
    for [earlier, commit] in commits.array_windows() {
        let is_new =
            |id: &&OwnedEventId| commit.placed.contains(*id) && !earlier.placed.contains(*id);
        for event in history.events.iter().filter(is_new) {
            let parents = history.parents(event);
            let sender = history.signed(event).pdu.parse::<Value>().unwrap()["sender"].take();
            let before = room.state_before(event).unwrap();
            let is_ours = LOCAL_USERS.iter().any(|user| sender == *user)
                || commit.has_one_tip
                    && [&earlier.state_after, &commit.state_after].contains(&&before);
            if parents.iter().any(|parent| !commit.placed.contains(parent))
                || !is_ours && parents.iter().any(|parent| resting.contains(parent))
            {
                resting.insert(event.clone());
            }
        }
    }
    resting
}

/// The state that an event which rests on a claim is read by: for `key`, the latest value on the way
/// to current state that is older than the event, unless its own value comes first. History is read
/// by a second one too, whose value must also be less deep.
fn despite_claim(
    (history, room, commit): (&History, &MemoryRoom, &Commit),
    entry: &TimelineEvent,
    key: &StateKey,
    by_depth: bool,
) -> WholeState {
    let field = |id: &OwnedEventId, name: &str| {
        history.signed(id).pdu.parse::<Value>().unwrap()[name].clone()
    };
    let is_less =
        |id: &OwnedEventId, name| field(id, name).as_u64() < field(&entry.event.id, name).as_u64();
    let mut state = room.state_before(&entry.event.id).unwrap();
    let mut value = commit.state_after.get(key).cloned();
    // Claimed states can make each of two values replace the other.
    let mut seen = HashSet::new();
    while let Some(id) = value.filter(|id| state.get(key) != Some(id) && seen.insert(id.clone())) {
        if is_less(&id, "origin_server_ts") && (!by_depth || is_less(&id, "depth")) {
            state.insert(key.clone(), id);
            break;
        }
        let cited = halyard_identity::cited_ids(field(&id, "auth_events")).unwrap();
        value = match key.is_member() {
            true => cited.into_iter().find(|cited| field(cited, "state_key") == key.key),
            false if commit.placed.contains(&id) => room.state_before(&id).unwrap().remove(key),
            false => None,
        };
    }
    state
}

#[test]
fn audiences_follow_each_events_own_state_unless_it_is_claimed() {
    for_each_run(|seed, history, room, commits| {
        let visibility_key = StateKey::new("m.room.history_visibility", "");
        let on_claims = on_claims(history, room, commits);
        for (commit, entry) in commits
            .iter()
            .flat_map(|commit| commit.change.timeline.iter().map(move |entry| (commit, entry)))
        {
            let before = room.state_before(&entry.event.id).unwrap();
            let before_for = |key: &StateKey| {
                [false, entry.backfill].map(|by_depth| match on_claims.contains(&entry.event.id) {
                    true => despite_claim((history, room, commit), entry, key, by_depth),
                    false => before.clone(),
                })
            };
            let own =
                WholeState::from_iter(entry.event.slot().map(|key| (key, entry.event.id.clone())));
            let visibility_in = |state: &WholeState| -> Visibility {
                history.field(state, &visibility_key, "history_visibility").unwrap_or_default()
            };
            let mut visibility = before_for(&visibility_key)
                .iter()
                .map(visibility_in)
                .fold(visibility_in(&before), Visibility::max);
            if own.contains_key(&visibility_key) {
                visibility = visibility.min(visibility_in(&own));
            }
            for (user, joined_later) in
                LOCAL_USERS.into_iter().flat_map(|user| [(user, false), (user, true)])
            {
                let before = before_for(&StateKey::member(user));
                let membership =
                    |state| history.field(state, &StateKey::member(user), "membership");
                let after_commit = membership(&commit.state_after);
                let joined_since = joined_later || after_commit == Some(Membership::Join);
                let admits = |state| visibility.admits(membership(state), joined_since);
                assert_eq!(
                    entry.audience.includes(user.try_into().unwrap(), after_commit, joined_later),
                    before.iter().all(admits)
                        || own.contains_key(&StateKey::member(user)) && admits(&own),
                    "seed {seed}: {user} and {}",
                    entry.event.id
                );
            }
        }
    });
}
