//! The indexes that a room of disk format 4 lacks are made from what it has.

use halyard_history::{SweepPeople, check_relation};
use halyard_model::{Json, Result};
use halyard_partition::{Table, TableNo};
use halyard_protocol::{finding::SearchPublicMembers, rooms::Draft};
use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde_json::json;

use crate::room::*;

#[test]
fn old_reactions_are_not_taken_twice() -> Result<()> {
    let mut room = Room::with(&["ann"]);
    let contents = Vec::from_iter((0..1500).map(|key| {
        json!({ "m.relates_to": { "rel_type": "m.annotation", "event_id": "$vote", "key": key } })
    }));
    room.send(
        (0..)
            .zip(&contents)
            .map(|(n, it)| event(&format!("r{n}"), "ann", "m.reaction", it.clone())),
    );
    let refused = |room: &Room| {
        let view = room.0.view_at(room.0.position());
        let drafts = contents.iter().map(Json::of).map(|content| Draft {
            sender: user("ann"),
            kind: "m.reaction".into(),
            state_key: None,
            content,
        });
        drafts.filter(|draft| check_relation(&view, &room_id(), draft).is_err()).count()
    };
    room.0.transact(room_id().as_str(), |txn| {
        Table::<(OwnedRoomId, [u8; 16], OwnedEventId), ()>::new(TableNo::Annotations)
            .clear(txn, (room_id(),));
        Ok(())
    })?;
    assert_eq!(refused(&room), 0);
    room.0.migrate("index-annotations")?;
    assert_eq!(refused(&room), contents.len());
    Ok(())
}

#[test]
fn an_old_public_room_is_indexed_and_leaves_no_rows_when_it_closes() -> Result<()> {
    const BY_PHRASE: Table<(String, OwnedUserId, OwnedRoomId), ()> =
        Table::new(TableNo::PeopleByPhrase);
    let mut room = Room::with(&["ann"]);
    room.send((0..600).map(|n| member(&format!("m{n}"), &format!("guest{n}:there"), "join")));
    let sweep = |room: &mut Room| {
        for job in room.0.jobs::<SweepPeople>() {
            while !room.0.write(job.clone())? {}
        }
        let query = SearchPublicMembers { term: "guest".into(), limit: 1000 };
        Result::Ok(room.0.read(query)?.0.len())
    };
    room.send([state("open", "m.room.join_rules", json!({ "join_rule": "public" }))]);
    room.0.transact(room_id().as_str(), |txn| {
        BY_PHRASE.clear(txn, ());
        Table::<(OwnedRoomId, OwnedUserId), Vec<String>>::new(TableNo::PhrasesOfPeople)
            .clear(txn, (room_id(),));
        Table::<OwnedRoomId, ()>::new(TableNo::OpenRooms).delete(txn, room_id());
        Ok(())
    })?;
    assert_eq!(sweep(&mut room)?, 0);
    room.0.migrate("index-people")?;
    assert_eq!(sweep(&mut room)?, 600);

    room.send([state("closed", "m.room.join_rules", json!({ "join_rule": "invite" }))]);
    room.send([member("gone", "guest599:there", "leave")]);
    assert_eq!(sweep(&mut room)?, 0);
    assert_eq!(BY_PHRASE.scan(&room.0.view_at(room.0.position()), ()).count(), 0);
    Ok(())
}
