//! What a device is told about its account, and which requests are refused.

use std::time::Duration;

use halyard_answer::{SyncToken, Tokens};
use halyard_model::*;
use serde_json::json;

use crate::{client::*, rooms::ann_and_bob, world::*};

fn send_to_device(world: &World, device: &str, number: u64) {
    let event =
        Json::of(&json!({"type": number.to_string(), "sender": user("bob"), "content": {}}));
    world.change_account(
        "ann",
        AccountChange::ToDevice(device.into(), ToDeviceMessage { number, event }),
    );
}

#[tokio::test(start_paused = true)]
async fn to_device_messages_come_once_and_in_order_across_workers_and_lost_responses() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let (workers, mut sent, mut received) = ([worker, world.worker()], 0, Vec::new());
    for (round, burst) in [1, 3, 250, 0, 0, 40, 1, 1, 0, 0].into_iter().enumerate() {
        for _ in 0..burst {
            sent += 1;
            send_to_device(&world, "ann", sent);
        }
        ann.clone().sync(&workers[round % 2]).await;
        let response = ann.sync(&workers[round / 2 % 2]).await;
        received.extend(
            pluck(&response["to_device"], "/type").iter().map(|kind| kind.parse::<u64>().unwrap()),
        );
    }
    assert_eq!(received, (1..=sent).collect::<Vec<_>>());
    tokio::task::yield_now().await;
    assert_eq!(world.lock().history.acknowledged.values().collect::<Vec<_>>(), [&sent]);
}

#[tokio::test(start_paused = true)]
async fn no_worker_gives_an_older_token_what_any_other_has_had_acknowledged() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let workers = [worker, world.worker()];
    ann.sync(&workers[1]).await;
    for number in 1..=4 {
        let mut older = ann.clone();
        let (acknowledging, other) = (&workers[number % 2], &workers[1 - number % 2]);
        send_to_device(&world, "ann", number as u64);
        ann.sync(acknowledging).await;
        assert_eq!(pluck(&older.clone().sync(other).await["to_device"], "/type").len(), 1);
        ann.sync(acknowledging).await;
        tokio::task::yield_now().await;
        assert!(pluck(&older.sync(other).await["to_device"], "/type").is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_counts_on_its_own_worker_before_it_is_stored() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let mut without_token = ann.clone();
    without_token.params.since = None;
    world.lock().refuses_acknowledgements = true;
    send_to_device(&world, "ann", 1);
    ann.sync(&worker).await;
    ann.sync(&worker).await;
    assert!(pluck(&without_token.sync(&worker).await["to_device"], "/type").is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_outlasts_an_outage_of_an_hour_although_its_device_has_gone() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.lock().refuses_acknowledgements = true;
    for number in [1, 2] {
        send_to_device(&world, "ann", number);
        ann.sync(&worker).await;
        ann.sync(&worker).await;
    }
    tokio::time::sleep(Duration::from_secs(3600)).await;
    assert!(world.lock().history.acknowledged.is_empty());
    world.lock().refuses_acknowledgements = false;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(world.lock().history.acknowledged.values().collect::<Vec<_>>(), [&2]);
}

#[tokio::test(start_paused = true)]
async fn a_device_whose_worker_died_with_its_acknowledgement_repeats_it_only_by_its_token() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let mut without_token = ann.clone();
    without_token.params.since = None;
    send_to_device(&world, "ann", 1);
    ann.sync(&worker).await;
    // Paused time does not reach the worker's next round.
    world.lock().refuses_acknowledgements = true;
    ann.sync(&worker).await;
    tokio::task::yield_now().await;
    world.lock().refuses_acknowledgements = false;
    let next = world.worker();
    assert_eq!(pluck(&without_token.sync(&next).await["to_device"], "/type"), ["1"]);
    ann.sync(&next).await;
    tokio::task::yield_now().await;
    assert_eq!(world.lock().history.acknowledged.values().collect::<Vec<_>>(), [&1]);
}

#[tokio::test(start_paused = true)]
async fn another_devices_token_acknowledges_nothing() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let access_token = world.log_in("ann", "laptop");
    send_to_device(&world, "laptop", 1);
    send_to_device(&world, "ann", 2);
    ann.sync(&worker).await;
    let response = Client { access_token, ..ann }.sync(&worker).await;
    assert_eq!(pluck(&response["to_device"], "/type"), ["1"]);
}

#[tokio::test(start_paused = true)]
async fn account_data_is_sent_when_it_changes_and_push_rules_default() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let (mut behind, poll) = (ann.clone(), ann.park(&worker).await);
    world.set_data("ann", Some(room("r")), "m.tag", json!({}));
    assert_eq!(pluck(&joined(&ann.woken(poll).await, "r")["account_data"], "/type"), ["m.tag"]);
    (0..20).for_each(|n| world.set_data("ann", None, "x", json!({"n": n.to_string()})));
    let response = behind.sync(&worker).await;
    assert_eq!(pluck(&response["account_data"], "/content/n"), ["19"]);
    assert_eq!(pluck(&joined(&response, "r")["account_data"], "/type"), ["m.tag"]);
    ann.params.since = None;
    assert_eq!(pluck(&ann.sync(&worker).await["account_data"], "/type"), ["x", "m.push_rules"]);
}

#[tokio::test(start_paused = true)]
async fn an_ignored_users_messages_and_invites_are_hidden_but_not_their_state() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.set_data("ann", None, "m.ignored_user_list", json!({"ignored_users": {"@bob:here": {}}}));
    world.send("r", [message("bob", "no"), member("bob", "join")]);
    world.send(
        "p",
        [event("bob", MEMBER, Some(user("ann").as_str()), json!({"membership": "invite"}))],
    );
    let response = ann.sync(&worker).await;
    assert_eq!(pluck(&joined(&response, "r")["timeline"], "/type"), [MEMBER]);
    assert!(response["rooms"]["invite"].is_null());
}

#[tokio::test(start_paused = true)]
async fn key_counts_and_key_changes_wake_the_poll() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let (from, poll) = (ann.params.since.clone().unwrap(), ann.park(&worker).await);
    let counts =
        KeyCounts { one_time: [("signed_curve25519".into(), 4)].into(), unused_fallback: vec![] };
    world.change_account("ann", AccountChange::KeyCounts("ann".into(), counts));
    assert_eq!(
        ann.woken(poll).await["device_one_time_keys_count"],
        json!({"signed_curve25519": 4})
    );

    let poll = ann.park(&worker).await;
    world.commit("r", Change::default(), |commit| commit.key_changes.push(user("bob")));
    assert_eq!(ann.woken(poll).await["device_lists"]["changed"], json!([user("bob")]));
    let (to, poll) = (ann.params.since.clone().unwrap(), ann.park(&worker).await);
    world.send("r", [member("bob", "leave")]);
    ann.woken(poll).await;
    assert_eq!(worker.key_changes(&user("ann"), &from, &to).await, Ok((vec![user("bob")], vec![])));

    let poll = ann.park(&worker).await;
    world.change_account("ann", AccountChange::KeysChanged);
    assert_eq!(ann.woken(poll).await["device_lists"]["changed"], json!([user("ann")]));
}

#[tokio::test(start_paused = true)]
async fn turning_encryption_on_lists_every_member_as_changed() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("plain", [member("cara", "join"), member("ann", "join")]);
    assert!(ann.sync(&worker).await["device_lists"].is_null());
    world.send("plain", [encryption()]);
    assert_eq!(
        ann.sync(&worker).await["device_lists"]["changed"],
        json!([user("ann"), user("cara")])
    );
}

#[tokio::test(start_paused = true)]
async fn a_logout_ends_a_parked_poll() {
    let (world, worker, ann) = ann_and_bob().await;
    let poll = ann.park(&worker).await;
    world.change_account("ann", AccountChange::SessionEnded("ann".into()));
    let ended = tokio::time::timeout(Duration::from_secs(1), poll).await.unwrap().unwrap();
    assert_eq!(ended.unwrap_err(), AccessToken::unknown());
    assert_eq!(
        worker.authenticate(AccessToken::parse(&ann.access_token).unwrap()).await,
        Err(AccessToken::unknown())
    );
}

#[tokio::test(start_paused = true)]
async fn bad_tokens_and_filters_are_refused_without_logging_the_client_out() {
    let (_, worker, ann) = ann_and_bob().await;
    let token = worker.tokens().parse_sync(ann.params.since.as_ref().unwrap()).unwrap();
    let future =
        worker.tokens().print_sync(&SyncToken { position: token.position.next(), ..token.clone() });
    let foreign = Tokens::new(&[0; 32]).print_sync(&token);
    for (since, filter, cause) in [
        ("s72594_4483", "", "malformed"),
        (&foreign, "", "another server's"),
        (&future, "", "never issued"),
        ("", "404", "no such filter"),
        ("", "{\"room\": 1}", "filter is not valid"),
    ] {
        let mut client = ann.clone();
        (client.params.since, client.params.filter) = (Some(since.into()), Some(filter.into()));
        let error = client.try_sync(&worker).await.unwrap_err();
        assert!(
            matches!(&error, Error::Refused { status: 400, message, .. } if message.contains(cause)),
            "{error}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_of_another_epoch_gets_a_reset_that_acknowledges_nothing() {
    let (world, worker, mut ann) = ann_and_bob().await;
    world.send("r", [member("cara", "join")]);
    world.commit("r", Change::resolving(StateKey::member(user("bob")), None), |_| {});
    send_to_device(&world, "ann", 1);
    let token = worker.tokens().parse_sync(ann.params.since.as_ref().unwrap()).unwrap();
    let lost =
        SyncToken { era: halyard_model::Era(9), position: Position(500), to_device: 7, ..token };
    ann.params.since = Some(worker.tokens().print_sync(&lost));
    let response = ann.sync(&worker).await;
    assert_eq!(response["org.halyard.reset"], true);
    assert_eq!(joined(&response, "r")["timeline"]["limited"], true);
    assert!(!ann.rooms[room("r").as_str()].state.contains_key(&StateKey::member(user("bob"))));
    assert_eq!(response["device_lists"]["changed"], json!([user("cara"), user("ann")]));
    assert_eq!(pluck(&response["to_device"], "/type"), ["1"]);
}

#[tokio::test(start_paused = true)]
async fn a_poll_that_is_parked_when_the_epoch_ends_gets_the_reset() {
    let (world, worker, mut ann) = ann_and_bob().await;
    let poll = ann.park(&worker).await;
    std::sync::Arc::make_mut(&mut world.lock().frontier).epoch = Epoch(9);
    let restart = halyard_cluster::Update::Restart(world.lock().frontier.clone());
    world.lock().announce(restart);
    assert_eq!(ann.woken(poll).await["org.halyard.reset"], true);
}
