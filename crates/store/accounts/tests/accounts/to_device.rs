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
    store.write(DeleteDevices { user: ann(), devices: Devices::All }).unwrap();
    send(&mut store, Some("PHONE"), 11);
    log_in(&mut store, "PHONE");
    send(&mut store, None, 12);
    assert_eq!(inbox(&store, "PHONE"), [(2, 12)]);
}
