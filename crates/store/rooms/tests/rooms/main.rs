//! Room commands on a partition in memory, judged by the commits that sync would see.

mod announcing;
mod contested;
mod costs;
mod dishonest;
mod gaps;
mod inbox;
mod joiners;
mod lagging_hosts;
mod loans;
mod local;
mod old_rooms;
mod old_versions;
mod originals;
mod purging;
mod random_gaps;
mod random_keys;
mod readers;
mod redacted_state;
mod rejoins;
mod remote;
mod removal;
mod serving;
mod stays;
mod unchecked;
mod untold;
mod waiting;

use std::sync::Arc;

use halyard_graph::{
    StandardResolver,
    testing::{History, LOCAL_USERS, draft, local_server, member, vouched_by, without_keys},
};
use halyard_model::{Commit, Error, Position, Result, RoomCommit};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::{
    rooms::{Draft, ReceiveEvents, Received, SendEvent},
    unchecked::Credit,
};
use ruma::{OwnedEventId, RoomVersionId};
use serde_json::{Value, json};

const ANN: &str = LOCAL_USERS[0];
const BEN: &str = LOCAL_USERS[1];
const ADMIN: &str = "@admin:a.test";
const BOB: &str = "@bob:b.test";

/// A room that `ADMIN` made on another server.
struct Scene {
    history: History,
    partition: MemoryPartition,
    seen: Position,
}

impl Scene {
    /// `BOB` is in the room, and we are not.
    fn outside(version: RoomVersionId) -> Self {
        let mut history = History::new(version, ADMIN);
        history.append(member(BOB, BOB, "join"));
        let partition = MemoryPartition::new(register);
        Self { history, partition, seen: Position(0) }
    }

    /// `ANN` has joined too, by the event that is returned.
    fn joined(version: RoomVersionId) -> (Self, OwnedEventId) {
        let mut scene = Self::outside(version);
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        (scene, join)
    }

    /// The commit that sync has not yet seen, if there is one.
    fn commit(&mut self) -> Option<Arc<RoomCommit>> {
        let commits = self.partition.commits(self.seen);
        self.seen = self.partition.position();
        assert!(commits.len() <= 1, "a command makes one commit");
        commits.into_iter().find_map(|(_, _, commit)| match commit {
            Commit::Room(commit) => Some(commit),
            _ => None,
        })
    }

    fn receive(&mut self, request: ReceiveEvents) -> Option<Arc<RoomCommit>> {
        let received = self.partition.write(request).unwrap();
        assert!(matches!(received, Received::Done { .. }), "{received:?}");
        self.commit()
    }

    fn push(&mut self, events: &[&OwnedEventId]) -> Option<Arc<RoomCommit>> {
        self.receive(self.history.push(events))
    }

    /// Adds an event after the last one of the history, and delivers it.
    fn remote(&mut self, draft: Draft) -> OwnedEventId {
        let event = self.history.append(draft);
        self.push(&[&event]);
        event
    }

    fn command(&self, draft: Draft) -> SendEvent {
        let room = self.history.room.clone();
        SendEvent::new(room, draft)
    }

    fn send(&mut self, draft: Draft) -> Result<OwnedEventId> {
        self.partition.write(self.command(draft))
    }
}

fn register(builder: &mut halyard_partition::Builder) {
    let server = local_server(StandardResolver);
    halyard_history::register(builder, &server.identity.server_name);
    halyard_outgoing::register(builder);
    halyard_rooms::register(builder, server);
}

fn message(sender: &str, body: &str) -> Draft {
    draft(sender, "m.room.message", None, json!({ "body": body }))
}

fn setting(sender: &str, kind: &str, content: Value) -> Draft {
    draft(sender, &format!("m.room.{kind}"), Some(""), content)
}

fn redaction(sender: &str, target: &OwnedEventId) -> Draft {
    draft(sender, "m.room.redaction", None, json!({ "redacts": target }))
}

/// What sync would show.
fn timeline(commit: &RoomCommit) -> Vec<&OwnedEventId> {
    commit.timeline.iter().filter(|entry| !entry.backfill).map(|entry| &entry.event.id).collect()
}

/// Each changed state key with its new event, sorted.
fn deltas(commit: &RoomCommit) -> Vec<(&str, Option<&OwnedEventId>)> {
    let deltas = commit.deltas.iter();
    let mut deltas = Vec::from_iter(
        deltas.map(|delta| (&*delta.key.key, delta.new.as_ref().map(|new| &new.id))),
    );
    deltas.sort();
    deltas
}

fn status<T: std::fmt::Debug>(result: Result<T>) -> u16 {
    match result {
        Err(Error::Refused { status, .. }) => status,
        other => panic!("expected a refusal, got {other:?}"),
    }
}
