use std::{collections::BTreeMap, sync::Arc};

use halyard_history::RoomChange;
use halyard_model::{Delta, Hint, Membership, Position, StateKey};
use halyard_protocol::At;
use halyard_protocol::history::{
    CountedRooms, Forget, NoteKeyChange, ReadChanges, ReadDeltas, ReadHeroes, ReadPresent,
    ReadServers, ReadState, RoomsOf,
};
use proptest::prelude::*;
use serde_json::json;

use crate::room::{Room, member, room_id, state, user};

fn members_at(at: Position) -> ReadState {
    let (room, keys) = (room_id(), Vec::new());
    ReadState { room, at, non_members: false, members: true, keys, deleted: true }
}

fn move_of(Delta { key, old, new }: &Delta) -> (&StateKey, [Option<Membership>; 2]) {
    (key, [old.as_ref().and_then(|it| it.membership), new.as_ref().and_then(|it| it.membership)])
}

const USERS: [&str; 9] = ["a", "b", "c", "d", "e", "f:far", "g:far", "h:away", "i:away"];
const MEMBERSHIPS: [&str; 5] = ["join", "join", "invite", "leave", "ban"];

proptest! {
    /// Each user has five events to choose from, so keys revert to older events and are deleted.
    #[test]
    fn state_deltas_and_member_indexes_agree_with_a_map_at_every_position(
        commits in prop::collection::vec(
            prop::collection::btree_map(0..USERS.len(), prop::option::weighted(0.8, 0..5_usize), 1..6),
            1..14,
        ),
    ) {
        let (mut room, mut model) = (Room::with(&[]), BTreeMap::new());
        let mut past = vec![(Position(0), model.clone())];
        for commit in commits {
            let deltas = commit.into_iter().map(|(who, choice)| {
                let key = StateKey::member(user(USERS[who]));
                let new = choice.map(|choice| {
                    Arc::new(member(&format!("{who}-{choice}"), USERS[who], MEMBERSHIPS[choice]))
                });
                match &new {
                    Some(event) => model.insert(key.clone(), event.clone()),
                    None => model.remove(&key),
                };
                Delta { key, old: None, new }
            });
            let position = room.commit(RoomChange { deltas: deltas.collect(), ..RoomChange::default() });
            past.push((position, model.clone()));
        }

        for (place, (at, model)) in past.iter().enumerate() {
            let events = room.0.read(members_at(*at))?.events;
            prop_assert!(events.iter().eq(model.values()));
            let count = |wanted| events.iter().filter(|event| event.membership == Some(wanted)).count();
            let (joined, invited) = (count(Membership::Join), count(Membership::Invite));

            let present = room.0.read(ReadPresent { room: room_id(), at: *at })?;
            prop_assert_eq!(present.len(), joined + invited);

            let heroes = room.0.read(ReadHeroes { room: room_id(), at: *at })?;
            let is_present = |hero: &&Arc<halyard_model::Event>| {
                matches!(hero.membership, Some(Membership::Join | Membership::Invite))
            };
            prop_assert_eq!(heroes.iter().filter(is_present).count(), (joined + invited).min(6));
            prop_assert!(heroes.iter().all(|hero| events.contains(hero)));

            let rooms = room.0.read_at(*at, RoomsOf::uncounted(USERS.map(user).to_vec()))?;
            for (name, rooms) in USERS.iter().zip(rooms) {
                let listed = rooms.first().and_then(|room| room.memberships.last()?.value);
                let held = model.get(&StateKey::member(user(name)));
                prop_assert_eq!(listed, held.and_then(|event| event.membership));
            }

            for (after, earlier) in &past[..=place] {
                let changes = room.0.read(ReadChanges { room: room_id(), after: *after, upto: *at })?;
                let deltas = room.0.read(ReadDeltas { room: room_id(), after: *after, upto: *at })?;
                let mut last_of_each = deltas.clone();
                last_of_each.retain(|delta| {
                    let alike = |other: &&At<Delta>| move_of(&other.value) == move_of(&delta.value);
                    deltas.iter().rfind(alike) == Some(delta)
                });
                prop_assert_eq!(changes.deltas, last_of_each);
                let mut folded = earlier.clone();
                for Delta { key, old, new } in deltas.into_iter().map(|delta| delta.value) {
                    let replaced = match new {
                        Some(event) => folded.insert(key, event),
                        None => folded.remove(&key),
                    };
                    prop_assert_eq!(replaced.map(|event| event.id.clone()), old.map(|old| old.id));
                }
                prop_assert_eq!(&folded, model);
                let totals = (changes.totals.joined as usize, changes.totals.invited as usize);
                prop_assert_eq!(totals, (joined, invited));
            }
        }
    }
}

#[test]
fn a_deleted_member_is_listed_named_in_the_record_and_takes_their_server_along() {
    let mut room = Room::with(&["ann", "bob", "cara:far"]);
    assert_eq!(room.0.read(ReadServers { room: room_id() }).unwrap(), ["far", "here"]);
    let deletion = |name| Delta { key: StateKey::member(user(name)), old: None, new: None };
    let deltas = vec![deletion("bob"), deletion("cara:far")];
    let at = room.commit(RoomChange { deltas, ..RoomChange::default() });

    let deleted = room.0.read(members_at(at)).unwrap().deleted;
    assert!(deleted.iter().map(|(_, last)| last.id.as_str()).eq(["$join1", "$join2"]));
    // The room stands for its remote user.
    let named = ["@bob:here", room_id().as_str()].map(Hint::of);
    assert_eq!(room.0.commits(at.previous())[0].1.users, named);
    assert_eq!(room.0.read(ReadServers { room: room_id() }).unwrap(), ["here"]);
}

#[test]
fn however_often_a_member_event_is_rewritten_its_changes_are_the_join_and_the_last() {
    let mut room = Room::with(&["ann"]);
    let after = room.0.position();
    for n in 0..300 {
        room.send([member(&format!("mal{n}"), "mal", "join")]);
    }
    let changes = room.0.read(ReadChanges { room: room_id(), after, upto: room.0.position() });
    let brought = changes.unwrap().deltas.into_iter().filter_map(|delta| delta.value.new);
    assert!(brought.map(|event| event.id.to_string()).eq(["$mal0", "$mal299"]));
}

#[test]
fn a_commit_of_many_deltas_is_rebuilt_whole_and_in_order() {
    let mut room = Room::with(&[]);
    let joins = || (0..1000).map(|n| member(&format!("j{n}"), &format!("u{n}:far"), "join"));
    let at = room.send(joins());
    let body = room.body(at);
    assert!(body.deltas.iter().map(|delta| (**delta.new.as_ref().unwrap()).clone()).eq(joins()));
    assert!(body.timeline.iter().map(|shown| (*shown.event).clone()).eq(joins()));
    assert_eq!(body.totals.joined, 1000);
}

#[test]
fn only_members_of_encrypted_rooms_have_key_changes_noted() {
    let mut room = Room::with(&["ann", "bob"]);
    let note =
        |room: &mut Room, name| room.0.write(NoteKeyChange { room: room_id(), user: user(name) });
    note(&mut room, "bob").unwrap();
    room.send([state("secret", "m.room.encryption", json!({}))]);
    for name in ["ann", "stranger", "ann"] {
        note(&mut room, name).unwrap();
    }
    let all = ReadChanges { room: room_id(), after: Position(0), upto: room.0.position() };
    let noted = room.0.read(all).unwrap().key_changes;
    assert!(noted.into_iter().map(|change| change.value).eq([user("ann")]));
}

#[test]
fn key_changes_are_noted_after_resolution_has_deleted_encryption() {
    let mut room = Room::with(&["ann"]);
    let plain = room.0.position();
    room.send([state("secret", "m.room.encryption", json!({}))]);
    let deletion = Delta { key: StateKey::new("m.room.encryption", ""), old: None, new: None };
    let after = room.commit(RoomChange { deltas: vec![deletion], ..RoomChange::default() });
    room.0.write(NoteKeyChange { room: room_id(), user: user("ann") }).unwrap();
    let changes = |after, upto| room.0.read(ReadChanges { room: room_id(), after, upto }).unwrap();
    assert_eq!(changes(after, room.0.position()).key_changes.len(), 1);
    assert!(room.body(after).totals.encrypted && room.standing("ann").latest.value.encrypted);
    assert!(!changes(Position(0), plain).totals.encrypted);
}

#[test]
fn a_load_names_who_sent_each_open_invite() {
    let mut room = Room::with(&[]);
    let moves = [("bob", "invite"), ("ann", "leave"), ("cara", "invite"), ("dan", "invite")];
    for (sender, membership) in moves {
        let event = member(sender, "ann", membership);
        room.send([halyard_model::Event { sender: user(sender), ..event }]);
    }
    let rooms = room.0.read(RoomsOf::counted([(user("ann"), CountedRooms::ALL)])).unwrap();
    assert!(rooms[0][0].inviters.iter().map(|it| &it.value).eq(&["cara", "dan"].map(user)));
}

#[test]
fn a_room_is_forgotten_from_leaving_until_the_membership_next_changes() {
    let mut room = Room::with(&["ann"]);
    let forget = Forget { room: room_id(), user: user("ann") };
    assert!(room.0.write(forget.clone()).is_err());
    room.send([member("leave", "ann", "leave")]);
    room.0.write(forget).unwrap();
    assert!(room.standing("ann").forgotten);
    assert_eq!(room.body(room.0.position()).forgotten_by, Some(user("ann")));
    room.send([member("ban", "ann", "ban")]);
    assert!(!room.standing("ann").forgotten);
}
