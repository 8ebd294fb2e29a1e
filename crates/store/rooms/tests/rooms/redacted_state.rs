//! Redacted state as disk formats 2 to 4 left it, and in invites from outside.

use halyard_graph::{Node, StoredId, StoredNode, Surroundings};
use halyard_model::{Event, Json};
use halyard_partition::{Rows, Table, TableNo};
use halyard_protocol::{
    errands::{Errand, ReadErrand, SettleErrand, Task},
    history::ReadEvent,
    rooms::{RecordMembership, RecordOwnMembership},
};
use ruma::{EventId, OwnedRoomId, RoomId, RoomVersionId::V11};

use crate::*;

const NODES: Table<(OwnedRoomId, u32), StoredNode> = Table::new(TableNo::GraphNodes);
const IDS: Table<(OwnedRoomId, u32), StoredId> = Table::new(TableNo::GraphNodes);

struct Around<'a>(&'a Rows, &'a RoomId);

impl Surroundings for Around<'_> {
    fn id_of(&self, no: u32) -> OwnedEventId {
        IDS.get(self.0, (self.1, no)).unwrap().0
    }

    fn shown(&self, id: &EventId) -> Arc<Event> {
        halyard_history::stored_event(self.0, self.1, id)
    }
}

impl Scene {
    pub fn nodes_that_hold(&mut self, text: &str) -> Vec<Node> {
        let room = self.history.room.clone();
        let read = self.partition.transact(room.as_str(), |txn| {
            Ok(Vec::from_iter(NODES.scan(txn, (&room,)).map(|row| {
                let around = Around(txn, &room);
                Node::clone(&row.value.unpack(row.key.1, &room, &around))
            })))
        });
        let mut nodes = read.unwrap();
        nodes.retain(|node| format!("{node:?}").contains(text));
        nodes
    }

    fn redact_but_keep_a_name(&mut self) {
        let content = json!({ "membership": "join", "displayname": "a secret" });
        let named = self.send(draft(ANN, "m.room.member", Some(ANN), content)).unwrap();
        let whole = self.nodes_that_hold("a secret").pop().unwrap();
        self.send(redaction(ANN, &named)).unwrap();
        assert!(self.nodes_that_hold("a secret").iter().all(|node| node.no != whole.no));
        let mut old = postcard::to_stdvec(&whole).unwrap();
        // Its last field is the redaction's number.
        old.pop();
        old.extend(postcard::to_stdvec(&Some(whole.no + 1)).unwrap());
        let room = self.history.room.clone();
        let written = self.partition.transact(room.as_str(), |txn| {
            NODES.put(txn, (&room, whole.no), &postcard::from_bytes(&old).unwrap());
            Ok(())
        });
        written.unwrap();
    }
}

#[test]
fn an_upgrade_erases_the_state_that_was_redacted_and_no_other() {
    let (mut scene, _) = Scene::joined(V11);
    scene.redact_but_keep_a_name();
    for _ in 0..500 {
        scene.send(message(ANN, "kept text")).unwrap();
    }
    scene.redact_but_keep_a_name();
    let content = json!({ "membership": "join", "displayname": "kept text" });
    scene.send(draft(ANN, "m.room.member", Some(ANN), content)).unwrap();
    assert_eq!(scene.nodes_that_hold("a secret").len(), 2);
    scene.partition.migrate("erase-redacted-state").unwrap();
    assert_eq!(["a secret", "kept text"].map(|it| scene.nodes_that_hold(it).len()), [0, 501]);
}

impl Scene {
    fn invite_from_outside(&mut self, history: &History, invite: &OwnedEventId) {
        let name = json!({ "type": "m.room.name", "state_key": "", "content": { "name": "A" } });
        let (event, stripped_state) = (history.signed(invite), Some(Json::of(&[name])));
        let room = self.history.room.clone();
        self.partition
            .write(RecordMembership { room, version: V11, event, stripped_state })
            .unwrap();
        self.commit();
    }

    fn preview_entries(&self, event: &OwnedEventId) -> usize {
        let read = ReadEvent { room: self.history.room.clone(), event: event.clone() };
        let event = self.partition.read(read).unwrap().unwrap().event.event;
        event.unsigned.stripped_state().unwrap().parse::<Vec<Value>>().unwrap().len()
    }
}

#[test]
fn a_redaction_finds_an_invite_that_only_ever_came_from_outside() {
    let (mut scene, mut side) = (Scene::outside(V11), Scene::outside(V11).history);
    let content = json!({ "membership": "invite", "reason": "a secret" });
    let invite = side.append(draft(ADMIN, "m.room.member", Some(BEN), content));
    scene.invite_from_outside(&side, &invite);
    let join = scene.history.append(member(ANN, ANN, "join"));
    scene.receive(scene.history.join(&join));
    assert_eq!(scene.nodes_that_hold("a secret").len(), 1);

    let redaction = scene.history.append(redaction(ADMIN, &invite));
    let commit = scene.push(&[&redaction]).unwrap();
    assert_eq!(commit.redacted[0].content.as_str(), r#"{"membership":"invite"}"#);
    assert_eq!(scene.nodes_that_hold("a secret").len(), 0);
}

#[test]
fn an_upgrade_empties_the_previews_of_ended_invites_and_has_open_ones_emptied_later() {
    const OPEN: Table<(OwnedRoomId, String), OwnedEventId> = Table::new(TableNo::OpenPreviews);
    let (mut scene, mut side) = (Scene::outside(V11), Scene::outside(V11).history);
    let room = scene.history.room.clone();
    let mut invite = |scene: &mut Scene| {
        let invite = side.append(member(ADMIN, BEN, "invite"));
        scene.invite_from_outside(&side, &invite);
        invite
    };
    let [ended, open] = [(); 2].map(|()| {
        let invite = invite(&mut scene);
        let forgotten = scene.partition.transact(room.as_str(), |txn| {
            OPEN.clear(txn, (&room,));
            Ok(())
        });
        forgotten.unwrap();
        scene.commit();
        invite
    });
    assert_eq!([&ended, &open].map(|it| scene.preview_entries(it)), [1, 1]);
    scene.partition.migrate("end-old-previews").unwrap();
    scene.seen = scene.partition.position();
    assert_eq!([&ended, &open].map(|it| scene.preview_entries(it)), [0, 1]);
    invite(&mut scene);
    assert_eq!(scene.preview_entries(&open), 0);
}

#[test]
fn an_invite_whose_end_we_presumed_keeps_its_preview_until_we_stop_asking() {
    let (mut scene, mut side) = (Scene::outside(V11), Scene::outside(V11).history);
    let (room, invite) = (scene.history.room.clone(), side.append(member(ADMIN, BEN, "invite")));
    scene.invite_from_outside(&side, &invite);
    let leave = side.append(member(BEN, BEN, "leave"));
    let mut event = side.signed(&leave);
    let mut pdu: Value = event.pdu.parse().unwrap();
    pdu["auth_events"] = json!([]);
    event.pdu = Json::of(&pdu);
    let record = RecordMembership { room: room.clone(), version: V11, event, stripped_state: None };
    scene.partition.write(RecordOwnMembership { record, seen: Some(invite.clone()) }).unwrap();
    assert_eq!(deltas(&scene.commit().unwrap()), [(BEN, Some(&leave))]);
    assert_eq!(scene.preview_entries(&invite), 1);

    let errand = Errand::new(&room, Task::Confirm, BEN);
    let read = scene.partition.read(ReadErrand { errand: errand.clone() }).unwrap().unwrap().load;
    scene.partition.write(SettleErrand { errand, read, left: Vec::new() }).unwrap();
    assert_eq!(scene.preview_entries(&invite), 0);
}
