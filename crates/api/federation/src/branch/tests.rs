use halyard_model::{Json, SignedEvent};
use ruma::{owned_user_id, room_id};

use super::*;

/// Each letter names an event.
fn ids(letters: &str) -> Vec<OwnedEventId> {
    letters.chars().map(|letter| format!("${letter}").try_into().unwrap()).collect()
}

fn event(id: &str, parents: &str, auth: &str) -> Pdu {
    Pdu {
        fails_hash: false,
        awaits: None,
        signed: SignedEvent { id: ids(id).remove(0), pdu: Json::empty_object() },
        sender: owned_user_id!("@ann:far.test"),
        kind: "m.room.message".into(),
        state_key: None,
        prev_events: ids(parents),
        auth_events: ids(auth),
    }
}

fn events_of(branch: &Branch) -> Vec<OwnedEventId> {
    let command = branch.command(room_id!("!room:far.test"), Source::Transaction);
    command.events.into_iter().map(|event| event.id).sorted().collect()
}

/// `k <- c`, `a <- b <- c <- d`, where the room has `k`.
#[test]
fn a_page_adds_only_unknown_ancestors() {
    let mut branch = Branch::new(vec![event("d", "c", "")]);
    branch.reopen(ids("c"));
    let page =
        vec![event("b", "a", ""), event("c", "bk", ""), event("k", "", ""), event("x", "a", "")];

    assert_eq!(branch.extend(page, &ids("ab").into_iter().collect()), Some(ids("k")));
    assert_eq!(events_of(&branch), ids("bcd"));
    assert_eq!((branch.frontier(), branch.gaps()), (ids("b"), ids("b")));
    assert_eq!(branch.extend(vec![event("x", "a", "")], &HashSet::new()), None);
}

#[test]
fn a_walk_is_told_of_the_parents_that_we_have() {
    let mut branch = Branch::new(vec![event("m", "abk", ""), event("b", "k", "")]);
    branch.reopen(ids("a"));
    assert_eq!(branch.settled_parents(&branch.frontier()), ids("bk"));
}

#[test]
fn a_lost_auth_event_takes_what_it_authorises_and_leaves_a_gap() {
    let mut branch = Branch::new(vec![event("a", "", "x"), event("b", "a", "")]);
    branch.lose(ids("x"));
    branch.reopen(ids("a"));

    assert_eq!((events_of(&branch), branch.gaps()), (ids("b"), ids("b")));
    assert!(branch.frontier().is_empty());
}

#[test]
fn a_join_does_without_state_that_cannot_be_checked_but_not_without_its_own_auth() {
    let state = || vec![event("c", "", ""), event("m", "", "cx")];
    let branch = Branch::of_join(event("j", "p", "c"), state(), Vec::new());
    assert_eq!(branch.state_before[&ids("j")[0]], ids("c"));
    assert!(Branch::of_join(event("j", "p", "cm"), state(), Vec::new()).is_empty());
}
