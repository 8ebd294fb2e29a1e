//! The rows and bytes of each frequent write, and what storing content once must not change.

use halyard_model::{AccountData, Json, Receipt, Session, Transaction};
use halyard_partition::{Table, TableNo, testing::Cost};
use halyard_protocol::{
    accounts::{
        AcknowledgeToDevice, CreateAccount, DeliverToDevice, Delivery, Login, SetAccountData,
    },
    history::SetReceipt,
    purging::PurgeHistory,
    rooms::{CreateRoom, ReadGraph, Walk},
};
use ruma::{
    OwnedDeviceId, OwnedRoomId, OwnedUserId,
    RoomVersionId::{V11, V12},
    server_name,
};

use crate::*;

const CONTENT_BYTES: usize = 735;

fn content() -> Value {
    json!({ "ciphertext": "x".repeat(CONTENT_BYTES - r#"{"ciphertext":""}"#.len()) })
}

/// A room of ours with no other server in it, whose id is as long as they come.
fn own_room() -> Scene {
    let mut scene = Scene::outside(V12);
    scene.history = History::new(V12, ANN);
    let (room, create) = (&scene.history.room, scene.history.signed(&scene.history.events[0]));
    let drafts = vec![
        member(ANN, ANN, "join"),
        setting(ANN, "power_levels", json!({})),
        setting(ANN, "join_rules", json!({ "join_rule": "public" })),
    ];
    scene.partition.write(CreateRoom { room: room.clone(), version: V12, create, drafts }).unwrap();
    scene
}

fn encrypted(scene: &Scene, number: u32) -> SendEvent {
    let id = format!("m1700000000000.{number}");
    let transaction = Some(Transaction { device: "ABCDEFGHIJ".into(), id });
    SendEvent { transaction, ..scene.command(draft(ANN, "m.room.encrypted", None, content())) }
}

#[track_caller]
fn at_most(cost: Cost, rows: usize, bytes_written: usize, bytes_kept: usize) {
    let is_within = cost.rows <= rows
        && cost.bytes_written <= bytes_written as i64
        && cost.bytes_kept <= bytes_kept as i64;
    assert!(is_within, "{cost:?}");
}

#[test]
fn writes_to_a_room_take_few_rows_and_bytes() {
    let mut scene = own_room();
    let mut events = Vec::new();
    let mut costs = Vec::from_iter((0..20).map(|number| {
        let command = encrypted(&scene, number);
        scene.partition.cost_of(|it| events.push(it.write(command).unwrap()))
    }));
    at_most(costs.pop().unwrap(), 10, CONTENT_BYTES + 1150, CONTENT_BYTES + 780);

    let mut costs = Vec::from_iter((0..20).map(|number| {
        let user = format!("@user{number}:{}", halyard_graph::testing::LOCAL_SERVER);
        let command = scene.command(member(&user, &user, "join"));
        scene.partition.cost_of(|it| drop(it.write(command).unwrap()))
    }));
    at_most(costs.pop().unwrap(), 22, 2650, 2180);

    scene.send(member(BEN, BEN, "join")).unwrap();
    let mut costs = Vec::from_iter((20..40).map(|number| {
        let event = scene.partition.write(encrypted(&scene, number)).unwrap();
        let (user, ts) = (BEN.try_into().unwrap(), 1_700_000_000_000);
        let receipt = Receipt { user, private: false, thread: None, event, ts };
        let command = SetReceipt { room: scene.history.room.clone(), receipt };
        scene.partition.cost_of(|it| it.write(command).unwrap())
    }));
    at_most(costs.pop().unwrap(), 6, 1050, 10);
}

#[test]
fn a_purged_message_leaves_a_third_of_its_bytes() {
    let mut scene = own_room();
    let commands = Vec::from_iter((0..100).map(|number| encrypted(&scene, number)));
    let purge = PurgeHistory { room: scene.history.room.clone(), before_ms: u64::MAX };
    let cost = scene.partition.cost_of(|it| {
        commands.into_iter().for_each(|command| drop(it.write(command).unwrap()));
        it.write(purge).unwrap();
    });
    assert!(cost.bytes_kept <= 100 * 430, "{cost:?}");
}

#[test]
fn writes_to_an_account_take_few_rows_and_bytes() {
    let mut store = MemoryPartition::new(|it| halyard_accounts::register(it, server_name!("t")));
    let (user, device) = (ruma::owned_user_id!("@ann:t"), OwnedDeviceId::from("ABCDEFGHIJ"));
    let session = Session { device: device.clone(), token_hash: [0; 32] };
    let login = Some(Login { session, display_name: None, ts: 1, life: Default::default() });
    store.write(CreateAccount { user: user.clone(), password_hash: None, login }).unwrap();

    for upto in 1..=2 {
        let messages = vec![(Some(device.clone()), Json::of(&content()))];
        let deliveries = vec![Delivery { id: upto.into(), messages }];
        let deliver = DeliverToDevice { user: user.clone(), deliveries };
        let sent = store.cost_of(|it| _ = it.write(deliver).unwrap());
        let acknowledge = AcknowledgeToDevice { user: user.clone(), device: device.clone(), upto };
        let acknowledged = store.cost_of(|it| it.write(acknowledge).unwrap());
        at_most(sent, 4, CONTENT_BYTES + 160, CONTENT_BYTES + 100);
        at_most(acknowledged, 3, 120, 0);
    }

    let room = Some(own_room().history.room);
    let mut costs = Vec::from_iter((0..20).map(|number| {
        let content = Json::of(&json!({ "event_id": format!("${number:043}") }));
        let data = AccountData { room: room.clone(), kind: "m.fully_read".into(), content };
        store.cost_of(|it| it.write(SetAccountData { user: user.clone(), data }).unwrap())
    }));
    at_most(costs.pop().unwrap(), 5, 570, 0);
}

#[test]
fn a_message_is_served_as_it_was_signed_at_every_position_before_its_redaction() {
    let (mut scene, _) = Scene::joined(V11);
    let text = "\"quoted\" \\ \u{1} \u{1F980} \u{2028}";
    let (theirs, ours) =
        (scene.remote(message(BOB, text)), scene.send(message(ANN, text)).unwrap());
    let sent = scene.sent_to("b.test").pop().unwrap();
    let served = |scene: &Scene, position, event: &OwnedEventId| {
        let (room, server) = (scene.history.room.clone(), server_name!("b.test").into());
        let query = ReadGraph { room, server, walk: Walk::Event(event.clone()) };
        scene.partition.read_at(position, query).unwrap().events.remove(0).pdu
    };
    let before = scene.partition.position();
    let signed = [scene.history.signed(&theirs).pdu, Json::of(&sent)];
    assert_eq!([&theirs, &ours].map(|it| served(&scene, before, it)), signed);

    scene.send(redaction(ANN, &ours)).unwrap();
    scene.seen = scene.partition.position();
    scene.remote(redaction(BOB, &theirs));
    for (event, signed) in [&theirs, &ours].into_iter().zip(signed) {
        assert_eq!(served(&scene, before, event), signed);
        let now = served(&scene, scene.partition.position(), event);
        assert_eq!(now.parse::<Value>().unwrap()["content"], json!({}));
    }
}

#[test]
fn a_retry_finds_the_transaction_that_an_earlier_release_stored() {
    type Key = (OwnedRoomId, OwnedUserId, OwnedDeviceId, String, String);
    const OLD: Table<Key, OwnedEventId> = Table::new(TableNo::Transactions);
    let mut scene = own_room();
    let (first, retry) = (scene.send(message(ANN, "first")).unwrap(), encrypted(&scene, 1));
    let (room, draft, Transaction { device, id }) =
        (&retry.room, &retry.draft, retry.transaction.clone().unwrap());
    let written = scene.partition.transact(room.as_str(), |txn| {
        OLD.put(txn, (room, &draft.sender, &device, &draft.kind, &id), &first);
        Ok(())
    });
    written.unwrap();
    assert_eq!(scene.partition.write(retry).unwrap(), first);
}
