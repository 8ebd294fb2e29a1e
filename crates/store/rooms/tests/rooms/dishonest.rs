//! Servers that lie about state, withhold parents, backdate and replay. `A <- B` means that B cites
//! A as a parent.

mod claims;
mod founding;
mod intruders;
mod knocks;
mod reading;
mod redactions;
mod replays;

use halyard_graph::testing::{LOCAL_SERVER, Place, member, unsigned_event};
use halyard_identity::{ROOM_VERSIONS, rules_of};
use halyard_model::StateKey;
use halyard_protocol::{
    errands::JoinRoom,
    history::{ReadEvent, ReadState},
    rooms::{Source, Walk},
};
use ruma::RoomVersionId::{V10, V11, V12};

use crate::*;

const CARA: &str = "@cara:c.test";

fn each_version_with<T: Copy, const N: usize>(
    ways: [T; N],
) -> impl Iterator<Item = (RoomVersionId, T)> {
    ROOM_VERSIONS.into_iter().flat_map(move |version| ways.map(|way| (version.clone(), way)))
}

fn has_knocks(version: &RoomVersionId) -> bool {
    rules_of(version).unwrap().authorization.knocking
}

impl Scene {
    fn state(&self) -> Vec<(StateKey, OwnedEventId)> {
        let query = ReadState {
            room: self.history.room.clone(),
            at: self.partition.position(),
            non_members: true,
            members: true,
            keys: Vec::new(),
            deleted: false,
        };
        let events = self.partition.read(query).unwrap().events;
        let mut state = Vec::from_iter(events.iter().map(|it| (it.slot().unwrap(), it.id.clone())));
        state.sort();
        state
    }

    /// Pushes `event` with the claim that the state before it was that before `like`.
    pub fn claiming(&self, event: &OwnedEventId, like: &OwnedEventId) -> ReceiveEvents {
        let mut request = self.history.push(&[event]);
        self.history.bridge_gap(&mut request, like);
        request.state_before[0].0 = event.clone();
        request
    }

    /// Takes one event's content out of a request.
    pub fn stripped(&self, mut request: ReceiveEvents, id: &OwnedEventId) -> ReceiveEvents {
        let rules = rules_of(&self.history.version).unwrap().redaction;
        let events = request.events.iter_mut().chain(&mut request.outliers);
        for event in events.filter(|event| event.id == *id) {
            let pruned = ruma::canonical_json::redact(event.pdu.parse().unwrap(), &rules, None);
            event.pdu = halyard_model::Json::of(&pruned.unwrap());
        }
        request
    }

    /// Ann's join, whose state has an `unchecked` event.
    pub fn join_without(&self, join: &OwnedEventId, unchecked: &OwnedEventId) -> JoinRoom {
        let receive = without_keys(self.history.join(join), Credit::Hosted, |id| id == unchecked);
        JoinRoom { user: ANN.try_into().unwrap(), receive }
    }

    fn refused(&mut self, request: ReceiveEvents) -> Vec<OwnedEventId> {
        let Received::Done { rejected } = self.partition.write(request).unwrap() else {
            panic!("something is missing")
        };
        self.commit();
        rejected.into_iter().map(|(id, _)| id).collect()
    }

    pub fn backfill(&mut self, mut request: ReceiveEvents) {
        request.source = Source::Backfill;
        self.receive(request);
    }

    pub fn is_redacted(&self, event: &OwnedEventId) -> bool {
        let query = ReadEvent { room: self.history.room.clone(), event: event.clone() };
        self.partition.read(query).unwrap().unwrap().event.event.content.as_str() == "{}"
    }

    /// `Ann joins <- encryption <- ban`. Returns the first and the last.
    fn guarded(version: RoomVersionId) -> (Self, OwnedEventId, OwnedEventId) {
        let (mut scene, join) = Scene::joined(version);
        scene.remote(setting(ADMIN, "encryption", json!({"algorithm": "m.megolm.v1.aes-sha2"})));
        let tip = scene.remote(member(ADMIN, CARA, "ban"));
        (scene, join, tip)
    }

    /// Ann joined while the room was public, and it no longer is. Returns an older message.
    pub fn closed_since_we_joined(version: RoomVersionId) -> (Self, OwnedEventId) {
        let mut scene = Scene::outside(version);
        let old = scene.history.append(message(BOB, "before Ann came"));
        scene.history.append(message(BOB, "still before"));
        let join = scene.history.append(member(ANN, ANN, "join"));
        scene.receive(scene.history.join(&join));
        scene.remote(setting(ADMIN, "join_rules", json!({"join_rule": "invite"})));
        (scene, old)
    }
}
