//! A branch takes memory in proportion to its events. This test has its process to itself.

#![cfg(target_os = "linux")]

use halyard_graph::{
    StandardResolver,
    testing::{
        History, LOCAL_SERVER, LOCAL_USERS, MemoryRoom, Place, draft, local_server, member,
        unsigned_event,
    },
};
use halyard_identity::rules_of;
use halyard_model::Error;
use halyard_protocol::rooms::ReceiveEvents;
use ruma::RoomVersionId::V11;
use serde_json::json;

fn peak_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let (_, rest) = status.split_once("VmHWM:").unwrap();
    rest.split_whitespace().next().unwrap().parse::<usize>().unwrap() >> 10
}

/// A room with this history visibility, and a branch that gives 3,000 of our users a membership.
fn branch(visibility: &str, membership: &str) -> (MemoryRoom, ReceiveEvents) {
    const ADMIN: &str = "@admin:a.test";
    let mut history = History::new(V11, ADMIN);
    let setting = json!({ "history_visibility": visibility });
    history.append(draft(ADMIN, "m.room.history_visibility", Some(""), setting));
    let mut tip = history.append(member(LOCAL_USERS[0], LOCAL_USERS[0], "join"));
    let mut room = MemoryRoom::new(local_server(StandardResolver), history.room.clone(), V11);
    room.turn(|graph| graph.receive(&history.join(&tip))).unwrap();
    let (mut request, rules) = (history.push(&[]), rules_of(&V11).unwrap());
    for depth in 10..3_010 {
        let change = member(ADMIN, &format!("@user{depth}:{LOCAL_SERVER}"), membership);
        let place = Place { parents: &[tip], auth: &history.events[..3], depth, ts: depth };
        let change = unsigned_event(&rules, Some(&history.room), &change, place);
        tip = change.id.clone();
        request.events.push(change);
    }
    (room, request)
}

#[test]
fn a_branch_that_changes_many_of_our_users_takes_little_memory() {
    let start = peak_mib();
    let (mut room, bans) = branch("shared", "ban");
    let (_, change) = room.turn(|graph| graph.receive(&bans)).unwrap();
    assert_eq!(change.deltas.len(), bans.events.len());

    // Each event is hidden from all who are invited after it, so the caller must split the branch.
    let (mut room, invites) = branch("invited", "invite");
    let refusal = room.turn(|graph| graph.receive(&invites)).map(drop);
    assert!(peak_mib() - start < 120, "{} MiB", peak_mib() - start);
    assert!(matches!(refusal, Err(Error::Refused { status: 413, .. })), "{refusal:?}");
}
