//! To-device messages, numbered in the order of their commits.
//!
//! A message is deleted only when its device shows a cursor at or past it, or when the device
//! itself is deleted. Nothing here looks at positions to decide that, or at a clock.

use halyard_model::{AccountChange, Result, ToDeviceMessage};
use halyard_partition::{Builder, Rows, Txn, View};
use halyard_protocol::accounts::{AcknowledgeToDevice, DeliverToDevice, Delivery, ReadToDevice};
use ruma::{DeviceId, UserId};

use crate::{
    devices,
    tables::{ACKNOWLEDGED, DELIVERIES, DELIVERY_RING, DEVICES, INBOXES, MAIL_COUNTS},
};

/// A retry is recognised until its recipient has had this many further deliveries.
const DELIVERIES_REMEMBERED: u64 = 4096;
/// A message to all of a user's devices is stored once for each, so only we know a command's size.
const BYTES_A_COMMIT: usize = 1 << 20;

pub fn register(builder: &mut Builder) {
    builder.command(deliver).command(acknowledge).query(
        |view, ReadToDevice { user, device, after, limit }| {
            let visible = stored(view, &user, &device, after, u64::MAX);
            Ok(visible.take(limit as usize).collect())
        },
    );
}

/// The messages in `(after, upto]` that the reader may see.
fn stored<'a>(
    rows: &'a Rows,
    user: &'a UserId,
    device: &'a DeviceId,
    after: u64,
    upto: u64,
) -> impl DoubleEndedIterator<Item = ToDeviceMessage> + 'a {
    // Starting past what was deleted spares the scan the engine's tombstones.
    let after = after.max(ACKNOWLEDGED.get(rows, (user, device)).unwrap_or(0));
    INBOXES
        .range(rows, (user, device, after.saturating_add(1))..=(user, device, upto))
        .filter(|row| row.commit <= rows.upto())
        .map(|row| ToDeviceMessage { number: row.key.2, event: row.value })
}

pub fn newest(view: &View, user: &UserId, device: &DeviceId) -> u64 {
    stored(view, user, device, 0, u64::MAX).next_back().map_or(0, |message| message.number)
}

pub fn clear(txn: &mut Txn, user: &UserId, device: &DeviceId) {
    INBOXES.clear(txn, (user, device));
    ACKNOWLEDGED.delete(txn, (user, device));
}

fn deliver(txn: &mut Txn, DeliverToDevice { user, deliveries }: DeliverToDevice) -> Result<usize> {
    let (mut taken, mut bytes) = (0, 0);
    for delivery in deliveries {
        taken += 1;
        bytes += deliver_one(txn, &user, delivery);
        if bytes >= BYTES_A_COMMIT {
            break;
        }
    }
    Ok(taken)
}

/// Returns the bytes that it stored.
fn deliver_one(txn: &mut Txn, user: &UserId, Delivery { id, messages }: Delivery) -> usize {
    if DELIVERIES.contains(txn, (user, id)) {
        return 0;
    }
    let mut counts = MAIL_COUNTS.get(txn, user).unwrap_or_default();
    let mut bytes = 0;
    for (target, event) in messages {
        let recipients = match target {
            Some(device) if DEVICES.contains(txn, (user, &device)) => vec![device],
            Some(_) => Vec::new(),
            None => devices::all(txn, user),
        };
        for device in recipients {
            counts.messages += 1;
            bytes += event.as_str().len();
            INBOXES.put(txn, (user, &device, counts.messages), &event);
            let message = ToDeviceMessage { number: counts.messages, event: event.clone() };
            txn.publish_account(user, AccountChange::ToDevice(device, message));
        }
    }
    if bytes > 0 {
        let place = (user, counts.deliveries % DELIVERIES_REMEMBERED);
        if let Some(oldest) = DELIVERY_RING.get(txn, place) {
            DELIVERIES.delete(txn, (user, oldest));
        }
        DELIVERY_RING.put(txn, place, &id);
        DELIVERIES.put(txn, (user, id), &());
        counts.deliveries += 1;
        MAIL_COUNTS.put(txn, user, &counts);
    }
    bytes
}

fn acknowledge(txn: &mut Txn, command: AcknowledgeToDevice) -> Result<()> {
    let AcknowledgeToDevice { user, device, upto } = command;
    let held = stored(txn, &user, &device, 0, upto);
    let numbers: Vec<u64> = held.map(|message| message.number).collect();
    for number in &numbers {
        INBOXES.delete(txn, (&user, &device, number));
    }
    // Not `upto` itself, or a cursor from the future would hide messages yet to come.
    if let Some(last) = numbers.last() {
        ACKNOWLEDGED.put(txn, (&user, &device), last);
    }
    Ok(())
}
