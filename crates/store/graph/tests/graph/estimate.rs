//! A batch that is too large to resolve the tips after each event still gets exact verdicts.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use halyard_graph::{
    Change, StandardResolver,
    testing::{History, LOCAL_USERS, draft, member},
};
use ruma::{OwnedEventId, RoomVersionId};
use serde_json::json;

use crate::{cases, cost::Counting, receive, room_for};

const ADMIN: &str = "@admin:a.test";

fn shown(change: &Change) -> Vec<&OwnedEventId> {
    change.timeline.iter().map(|it| &it.event.id).collect()
}

#[test]
fn the_estimate_of_current_state_changes_no_verdict() {
    for (seed, version) in cases() {
        let history = History::random(seed, version, 40);
        let join = history.deliveries(seed, false).swap_remove(0);
        let mut exact = room_for(&history, StandardResolver);
        receive(&mut exact, &join);
        let mut thrifty = exact.clone();
        let later = history.events.iter().skip_while(|id| **id != join.events[0].id).skip(1);
        let batch = history.push(&Vec::from_iter(later));
        let (_, change) = thrifty.late_in_a_turn(|graph| graph.receive(&batch)).unwrap();
        assert_eq!(shown(&change), shown(&receive(&mut exact, &batch).1), "seed {seed}");
        assert_eq!(thrifty.tips(), exact.tips(), "seed {seed}");
    }
}

#[test]
fn a_long_branch_of_joins_messages_and_bans_needs_few_resolutions() {
    let mut history = History::new(RoomVersionId::V11, ADMIN);
    let join = history.append(member(LOCAL_USERS[0], LOCAL_USERS[0], "join"));
    let calls = Arc::default();
    let mut room = room_for(&history, Counting(Arc::clone(&calls)));
    receive(&mut room, &history.join(&join));
    let aside = history.append(draft(ADMIN, "m.room.topic", Some(""), json!({})));
    receive(&mut room, &history.push(&[&aside]));
    let mut branch = vec![history.add(&[&join], history.power_levels(ADMIN, &[]))];
    for user in (0..100).map(|number| format!("@user{number}:b.test")) {
        let said = draft(&user, "m.room.message", None, json!({}));
        let drafts = [member(&user, &user, "join"), said, member(ADMIN, &user, "ban")];
        branch.extend(drafts.map(|it| history.append(it)));
    }
    let batch = history.push(&Vec::from_iter(&branch));
    let (_, change) = room.late_in_a_turn(|graph| graph.receive(&batch)).unwrap();
    assert_eq!(shown(&change), Vec::from_iter(&branch));
    assert!(calls.load(Relaxed) <= 2, "{calls:?}");
}
