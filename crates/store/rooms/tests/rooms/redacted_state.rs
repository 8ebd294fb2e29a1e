//! Redacted state as disk formats 2 to 4 left it.

use halyard_graph::Node;
use halyard_partition::{Table, TableNo};
use ruma::{OwnedRoomId, RoomVersionId::V11};

use crate::*;

const NODES: Table<(OwnedRoomId, u32), Node> = Table::new(TableNo::GraphNodes);

impl Scene {
    fn nodes_that_hold(&mut self, text: &str) -> Vec<Node> {
        let room = self.history.room.clone();
        let read = self.partition.transact(room.as_str(), |txn| {
            Ok(Vec::from_iter(NODES.scan(txn, (&room,)).map(|row| row.value)))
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
