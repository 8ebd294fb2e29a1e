//! A message in a room without other servers is signed only when one asks for it.

use halyard_graph::{
    StandardResolver,
    testing::{History, LOCAL_SERVER, LOCAL_USERS, MemoryRoom, draft, local_server, member},
};
use halyard_model::{Json, SignedEvent};
use halyard_protocol::rooms::{ReceiveEvents, Walk};
use ruma::{
    CanonicalJsonObject, OwnedEventId, RoomVersionId, room_version_rules::RoomVersionRules,
};
use serde_json::json;

use crate::{receive, room_for};

const ANN: &str = LOCAL_USERS[0];

fn room_of_our_own() -> (History, MemoryRoom) {
    let history = History::new(RoomVersionId::V11, ANN);
    let mut room = room_for(&history, StandardResolver);
    receive(&mut room, &history.join(&history.events[3]));
    (history, room)
}

fn say(room: &mut MemoryRoom) -> (OwnedEventId, Vec<Json>) {
    let message = draft(ANN, "m.room.message", None, json!({"body": "hello"}));
    let (event, change) = room.turn(|graph| graph.send(&message, &[], None, 99)).unwrap();
    (event, change.outgoing)
}

fn served(room: &MemoryRoom, server: &str, event: &OwnedEventId) -> SignedEvent {
    let answer = room.graph().serve(server.try_into().unwrap(), &Walk::Event(event.clone()));
    answer.unwrap().events.remove(0)
}

fn verify(pdu: &Json) {
    let identity = local_server(StandardResolver).identity;
    let key = [(identity.key_id().to_string(), identity.public_key())].into();
    let keys = [(LOCAL_SERVER.to_owned(), key)].into();
    ruma::signatures::verify_event(&keys, &pdu.parse().unwrap(), &RoomVersionRules::V11).unwrap();
}

#[test]
fn a_server_that_joins_later_gets_every_message_signed() {
    let (mut history, mut room) = room_of_our_own();
    let (early, outgoing) = say(&mut room);
    assert!(outgoing.is_empty());
    let join = history.append(member("@bob:b.test", "@bob:b.test", "join"));

    let request = history.push(&[&join]);
    assert_eq!(receive(&mut room, &request).0, []);

    verify(&served(&room, "b.test", &early).pdu);
    verify(&say(&mut room).1[0]);
}

#[test]
fn an_unsigned_message_in_a_local_users_name_is_refused() {
    let (history, mut room) = room_of_our_own();
    let mut other = room.clone();
    let (message, _) = say(&mut other);
    let mut event = served(&other, LOCAL_SERVER, &message);
    let mut object: CanonicalJsonObject = event.pdu.parse().unwrap();
    object.remove("signatures");
    event.pdu = Json::of(&object);
    let request = ReceiveEvents { events: vec![event], ..history.push(&[]) };
    assert_eq!(receive(&mut room, &request).0, [(message, "the event is not signed".into())]);
}
