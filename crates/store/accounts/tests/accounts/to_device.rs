use halyard_model::Json;
use halyard_protocol::accounts::*;

use super::*;

fn send(store: &mut MemoryPartition, device: Option<&str>, number: u32) {
    let messages = vec![(device.map(Into::into), Json::of(&number))];
    let deliveries = vec![Delivery { id: number.into(), messages }];
    store.write(DeliverToDevice { user: ann(), deliveries }).unwrap();
}

/// Each message's cursor and content.
fn inbox_at(store: &MemoryPartition, position: Position, device: &str) -> Vec<(u64, u32)> {
    let query = ReadToDevice { user: ann(), device: device.into(), after: 0, limit: u32::MAX };
    let messages = store.read_at(position, query).unwrap();
    messages.iter().map(|message| (message.number, message.event.parse().unwrap())).collect()
}

fn inbox(store: &MemoryPartition, device: &str) -> Vec<(u64, u32)> {
    inbox_at(store, store.position(), device)
}

fn acknowledge(store: &mut MemoryPartition, device: &str, upto: u64) {
    store.write(AcknowledgeToDevice { user: ann(), device: device.into(), upto }).unwrap();
}

#[test]
fn ten_thousand_retried_messages_arrive_once_and_in_order() {
    let mut store = with_devices(&["PHONE"]);
    for number in 0..10_000_u32 {
        send(&mut store, Some("PHONE"), number);
        send(&mut store, Some("PHONE"), number.saturating_sub(4000));
    }
    let contents = inbox(&store, "PHONE").into_iter().map(|(_, content)| content);
    assert!(contents.eq(0..10_000));
}

#[test]
fn a_retry_is_recognised_however_much_came_in_between() {
    let mut store = with_devices(&["PHONE"]);
    (0..5000).for_each(|number| send(&mut store, None, number));
    send(&mut store, None, 5000);
    send(&mut store, None, 0);
    assert_eq!(inbox(&store, "PHONE").len(), 5001);
}

#[test]
fn a_large_message_to_many_devices_reaches_each_once_in_small_commits() {
    let devices = Vec::from_iter((0..100).map(|number| format!("D{number}")));
    let mut store = with_devices(&Vec::from_iter(devices.iter().map(String::as_str)));
    let messages = vec![(None, Json::of(&"x".repeat(60_000)))];
    let deliveries = vec![Delivery { id: 1, messages }];
    let command = DeliverToDevice { user: ann(), deliveries };
    let start = store.position();
    for _first_and_retry in 0..2 {
        let mut finished = 0;
        while finished == 0 {
            let before = store.position();
            finished = store.write(command.clone()).unwrap();
            assert!(published(&store, before).len() < 20);
        }
    }
    let mut reached = Vec::from_iter(published(&store, start).into_iter().map(|it| match it {
        AccountChange::ToDevice(device, _) => device.to_string(),
        other => panic!("{other:?}"),
    }));
    reached.sort_by_key(|device| device[1..].parse::<u32>().unwrap());
    assert_eq!(reached, devices);
}

#[test]
fn an_acknowledgement_deletes_only_what_that_device_has_seen() {
    let mut store = with_devices(&["PHONE", "TABLET"]);
    send(&mut store, None, 10);
    send(&mut store, None, 11);
    acknowledge(&mut store, "PHONE", 2);

    assert_eq!(inbox(&store, "PHONE"), [(3, 11)]);
    assert_eq!(inbox(&store, "TABLET"), [(2, 10), (4, 11)]);
    send(&mut store, None, 10);
    assert_eq!(inbox(&store, "PHONE"), [(3, 11)], "a retry does not bring it back");
}

#[test]
fn workers_hear_what_an_acknowledgement_has_deleted() {
    let mut store = with_devices(&["PHONE"]);
    (0..2).for_each(|number| send(&mut store, None, number));
    acknowledge(&mut store, "PHONE", 1);
    let start = store.position();
    (0..2).for_each(|_| acknowledge(&mut store, "PHONE", 1000));
    let told = published(&store, start);
    assert!(matches!(&told[..], [AccountChange::Acknowledged(device, 2)] if device == "PHONE"));
}

#[test]
fn a_cursor_from_the_future_does_not_hide_later_messages() {
    let mut store = with_devices(&["PHONE"]);
    send(&mut store, None, 10);
    acknowledge(&mut store, "PHONE", 1000);
    send(&mut store, None, 11);
    assert_eq!(inbox(&store, "PHONE"), [(2, 11)]);
}

#[test]
fn a_reader_sees_no_message_after_its_position() {
    let mut store = with_devices(&["PHONE"]);
    send(&mut store, None, 10);
    let between = store.position();
    send(&mut store, None, 11);

    assert_eq!(inbox_at(&store, between, "PHONE"), [(1, 10)]);
    assert_eq!(load_at(&store, between).devices[0].last_to_device, 1);
}

#[test]
fn a_device_id_used_again_gets_no_old_message_and_no_old_number() {
    let mut store = with_devices(&["PHONE"]);
    send(&mut store, None, 10);
    store.write(DeleteDevices { user: ann(), checked: None, devices: Devices::All }).unwrap();
    send(&mut store, Some("PHONE"), 11);
    log_in(&mut store, "PHONE");
    send(&mut store, None, 12);
    assert_eq!(inbox(&store, "PHONE"), [(2, 12)]);
}

#[test]
fn a_message_to_all_devices_reaches_those_that_exist_however_many_they_are() {
    let (mut store, names) = (with_devices(&[]), Vec::from_iter((0..20).map(|n| format!("D{n}"))));
    for (number, device) in (0..).zip(&names) {
        [device, &names[0]].into_iter().for_each(|device| log_in(&mut store, device));
        send(&mut store, None, number);
    }
    for (number, device) in (20..).zip(&names) {
        let contents = inbox(&store, device).into_iter().map(|(_, content)| content);
        assert!(contents.eq(number - 20..number));
        let devices = Devices::These(vec![device.as_str().into()]);
        store.write(DeleteDevices { user: ann(), checked: None, devices }).unwrap();
        send(&mut store, None, number);
        assert_eq!(inbox(&store, device), []);
    }
}

#[test]
fn a_logout_hides_a_long_inbox_at_once_and_deletes_it_in_small_commits() {
    let mut store = with_devices(&["PHONE"]);
    (0..600).for_each(|number| send(&mut store, None, number));
    store.write(DeleteDevices { user: ann(), checked: None, devices: Devices::All }).unwrap();
    log_in(&mut store, "PHONE");
    send(&mut store, None, 600);
    assert_eq!(inbox(&store, "PHONE"), [(601, 600)]);

    let mut discard =
        |after| store.write(DiscardToDevice { user: ann(), device: "PHONE".into(), after });
    let steps = [0, 256, 512, 600, 0].map(|after| discard(after).unwrap());
    assert_eq!(steps, [Some(256), Some(512), Some(600), None, None]);
    assert_eq!(inbox(&store, "PHONE"), [(601, 600)]);
}

#[test]
fn a_stored_number_that_no_client_can_parse_is_migrated_to_null() {
    let mut store = with_devices(&["LAPTOP", "PHONE"]);
    let event =
        serde_json::value::RawValue::from_string(format!("[{}]", "1".repeat(1000))).unwrap();
    let deliveries = vec![Delivery { id: 1, messages: vec![(None, Json::from(&*event)); 400] }];
    store.write(DeliverToDevice { user: ann(), deliveries }).unwrap();
    store.migrate("to-device-numbers").unwrap();
    for device in ["LAPTOP", "PHONE"] {
        let query = ReadToDevice { user: ann(), device: device.into(), after: 0, limit: 500 };
        assert!(store.read(query).unwrap().iter().map(|it| it.event.as_str()).eq(["[null]"; 400]));
    }
}

#[test]
fn acknowledging_a_long_inbox_at_once_is_a_small_commit() {
    let mut store = with_devices(&["PHONE"]);
    (1..=1000).for_each(|number| send(&mut store, Some("PHONE"), number));
    assert!(store.cost_of(|store| acknowledge(store, "PHONE", 999)).rows < 10);
    assert_eq!(inbox(&store, "PHONE"), [(1000, 1000)]);
}
