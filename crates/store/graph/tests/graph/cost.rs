//! Cost follows the conflict, not the room. Reads are counted, so no clock is involved.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use halyard_graph::{
    Conflict, Node, Resolver, StandardResolver,
    testing::{History, LOCAL_USERS, MemoryRoom, draft, member},
};
use ruma::RoomVersionId;
use serde_json::json;

use crate::{receive, room_for};

const ANN: &str = LOCAL_USERS[0];

pub struct Counting(pub Arc<AtomicUsize>);

impl Resolver for Counting {
    fn resolve(&self, conflict: &Conflict) -> Result<Vec<Arc<Node>>, String> {
        self.0.fetch_add(1, Relaxed);
        StandardResolver.resolve(conflict)
    }
}

fn user(index: usize) -> String {
    format!("@user{index}:b.test")
}

/// A room in which the first `tips` members have each left on a branch of their own.
fn forked(members: usize, tips: usize, resolver: impl Resolver + 'static) -> (History, MemoryRoom) {
    let mut history = History::new(RoomVersionId::V12, "@admin:a.test");
    for index in 0..members {
        history.append(member(&user(index), &user(index), "join"));
    }
    let fork = history.append(member(ANN, ANN, "join"));
    let mut room = room_for(&history, resolver);
    receive(&mut room, &history.join(&fork));
    let leave = |index| history.add(&[&fork], member(&user(index), &user(index), "leave"));
    let leaves = Vec::from_iter((0..tips).map(leave));
    receive(&mut room, &history.push(&Vec::from_iter(&leaves)));
    (history, room)
}

#[test]
fn a_resolution_reads_little_of_a_big_room() {
    let (mut history, mut room) = forked(600, 3, StandardResolver);
    let leave = history.append(member(&user(9), &user(9), "leave"));
    room.reads.set(0);
    let (_, change) = receive(&mut room, &history.push(&[&leave]));
    assert_eq!(change.deltas.len(), 1);
    assert!(room.reads.get() < 60, "{} reads", room.reads.get());
}

#[test]
fn messages_on_many_tips_do_not_repeat_their_resolution() {
    let calls = Arc::new(AtomicUsize::new(0));
    let (mut history, mut room) = forked(50, 50, Counting(calls.clone()));
    let state = room.current_state();
    let message = |sender| draft(sender, "m.room.message", None, json!({}));
    calls.store(0, Relaxed);

    let remote = history.append(message("@admin:a.test"));
    receive(&mut room, &history.push(&[&remote]));
    assert_eq!((calls.load(Relaxed), room.tips().len()), (0, 50));

    // Only the 20 tips that it cites are resolved, for its own state.
    room.turn(|graph| graph.send(&message(ANN), &[], None, 1)).unwrap();
    assert_eq!((calls.load(Relaxed), room.tips().len()), (1, 31));
    assert_eq!(room.current_state(), state);
}

#[test]
fn merging_some_tips_reads_little_more_than_extending_one() {
    let (mut history, mut room) = forked(300, 300, StandardResolver);
    let state = room.current_state();
    let message = |sender| draft(sender, "m.room.message", None, json!({}));
    let remote = history.append(message("@admin:a.test"));
    room.reads.set(0);
    receive(&mut room, &history.push(&[&remote]));
    let extending = room.reads.replace(0);
    room.turn(|graph| graph.send(&message(ANN), &[], None, 1)).unwrap();
    let merging = room.reads.get();
    assert!(merging < extending + 100, "{merging} reads against {extending}");
    assert_eq!(room.current_state(), state);
}

#[test]
fn no_message_pays_for_a_fork_that_has_ended() {
    let (_, mut room) = forked(300, 200, StandardResolver);
    let message = draft(ANN, "m.room.message", None, json!({}));
    while room.head.is_forked() {
        room.turn(|graph| graph.send(&message, &[], None, 1)).unwrap();
    }
    for _ in 0..300 {
        room.reads.set(0);
        room.turn(|graph| graph.send(&message, &[], None, 1)).unwrap();
        assert!(room.reads.get() < 20, "{} reads", room.reads.get());
    }
}
