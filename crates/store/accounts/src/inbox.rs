//! To-device messages, numbered in the order of their commits.
//!
//! A message is deleted only when its device shows a cursor at or past it, or when the device
//! itself is deleted. Nothing here looks at positions to decide that, or at a clock.

use std::{collections::BTreeMap, sync::Arc};

use halyard_model::{AccountChange, AccountCommit, Commit, Json, Result, ToDeviceMessage};
use halyard_partition::{Builder, Job, Rows, Txn, View};
use halyard_protocol::accounts::{
    AcknowledgeToDevice, DeliverToDevice, Delivery, DiscardToDevice, ReadToDevice,
};
use ruma::{DeviceId, OwnedDeviceId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    devices,
    tables::{ACKNOWLEDGED, DELIVERIES, DEVICES, INBOXES, MAIL_COUNTS},
};

/// A message to all of a user's devices is stored once for each, so only we know a command's size.
const BYTES_A_COMMIT: usize = 1 << 20;

/// A scan reads a block of every run of files, which costs as much as this many lookups.
const LOOKUPS_A_SCAN: u64 = 16;

const DISCARDED_A_COMMIT: usize = 256;

/// Anyone can fill an inbox, so a logout only hides what is in it, and leaves this behind.
#[derive(Clone, Serialize, Deserialize)]
struct EmptyInbox {
    user: OwnedUserId,
    device: OwnedDeviceId,
}

impl Job for EmptyInbox {
    const NAME: &'static str = "EmptyInbox";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder.job(|cluster, EmptyInbox { user, device }| async move {
        let mut left = Some(0);
        while let Some(after) = left {
            left = cluster
                .write(DiscardToDevice { user: user.clone(), device: device.clone(), after })
                .await?;
        }
        Ok(())
    });
    builder.account_events(fill_body).erase_in_bodies(erase_deleted);
    builder.slow_command(discard).command(deliver).command(acknowledge).quick_query(
        |view, ReadToDevice { user, device, after, limit }| {
            let visible = stored(view, &user, &device, after, u64::MAX);
            Ok(visible.take(limit as usize).collect())
        },
    );
}

/// A message that has left its inbox is owed to nobody.
fn fill_body(rows: &Rows, AccountCommit { user, changes }: &mut AccountCommit) {
    changes.retain_mut(|change| {
        let AccountChange::ToDevice(device, message) = change else { return true };
        let stored = INBOXES.without_undo().get(rows, (&*user, &*device, message.number));
        stored.map(|event| message.event = event).is_some()
    });
}

/// Disk formats 2 to 4 stored each message in its commit's body too.
fn erase_deleted(rows: &Rows, body: &mut Commit) -> bool {
    let Commit::Account(account) = body else { return false };
    let (before, account) = (account.changes.len(), Arc::make_mut(account));
    account.changes.retain(|change| match change {
        AccountChange::ToDevice(device, message) => {
            message.event == Json::empty_object()
                || INBOXES.contains(rows, (&account.user, device, message.number))
        }
        _ => true,
    });
    account.changes.len() < before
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
    // The range is empty, and so is not scanned, if the device has had the account's last message.
    let last = MAIL_COUNTS.get(view, user).map_or(0, |counts| counts.messages);
    stored(view, user, device, 0, last).next_back().map_or(0, |message| message.number)
}

pub fn clear(txn: &mut Txn, user: &UserId, device: &DeviceId) {
    let newest = INBOXES.scan(txn, (user, device)).next_back().map(|newest| newest.key.2);
    match newest {
        Some(newest) => {
            ACKNOWLEDGED.put(txn, (user, device), &newest);
            txn.enqueue(&EmptyInbox { user: user.to_owned(), device: device.to_owned() });
        }
        None => ACKNOWLEDGED.delete(txn, (user, device)),
    }
}

fn delete(txn: &mut Txn, user: &UserId, device: &DeviceId, number: u64) {
    #[derive(Deserialize)]
    struct Message {
        sender: OwnedUserId,
    }

    if let Some(event) = INBOXES.get(txn, (user, device, number))
        && let Ok(Message { sender }) = event.parse()
        && sender.server_name() != user.server_name()
    {
        txn.refund(sender.server_name(), event.as_str().len());
    }
    INBOXES.without_undo().delete(txn, (user, device, number));
}

fn discard(txn: &mut Txn, command: DiscardToDevice) -> Result<Option<u64>> {
    let DiscardToDevice { user, device, after } = command;
    let upto = ACKNOWLEDGED.get(txn, (&user, &device)).unwrap_or(0);
    let rest = INBOXES.range(txn, (&user, &device, after + 1)..=(&user, &device, u64::MAX));
    let hidden = rest.map(|row| row.key.2).take_while(|number| *number <= upto);
    let numbers = Vec::from_iter(hidden.take(DISCARDED_A_COMMIT));
    for number in &numbers {
        delete(txn, &user, &device, *number);
    }
    if numbers.is_empty() && !DEVICES.contains(txn, (&user, &device)) {
        ACKNOWLEDGED.delete(txn, (&user, &device));
    }
    Ok(numbers.last().copied())
}

fn deliver(txn: &mut Txn, command: DeliverToDevice) -> Result<usize> {
    let DeliverToDevice { user, deliveries } = command;
    let (mut finished, mut bytes) = (0, 0);
    for Delivery { id, messages } in deliveries {
        let mut mail = by_device(txn, &user, messages);
        match DELIVERIES.get(txn, (&user, id)) {
            Some(Some(resume_at)) => mail = mail.split_off(&resume_at),
            None if !mail.is_empty() => {}
            Some(None) | None => {
                finished += 1;
                continue;
            }
        }
        while bytes < BYTES_A_COMMIT
            && let Some((device, events)) = mail.pop_first()
        {
            bytes += events.iter().map(|event| event.as_str().len()).sum::<usize>();
            append(txn, &user, &device, events);
        }
        let resume_at = mail.into_keys().next();
        DELIVERIES.put(txn, (&user, id), &resume_at);
        if resume_at.is_some() {
            break;
        }
        finished += 1;
    }
    Ok(finished)
}

pub fn append(txn: &mut Txn, user: &UserId, device: &DeviceId, events: Vec<Json>) {
    let mut counts = MAIL_COUNTS.get(txn, user).unwrap_or_default();
    for event in events {
        counts.messages += 1;
        INBOXES.without_undo().put(txn, (user, device, counts.messages), &event);
        let message = ToDeviceMessage { number: counts.messages, event };
        txn.publish_account(user, AccountChange::ToDevice(device.to_owned(), message));
    }
    MAIL_COUNTS.put(txn, user, &counts);
}

/// Each existing device's events.
fn by_device(
    txn: &Txn,
    user: &UserId,
    messages: Vec<(Option<OwnedDeviceId>, Json)>,
) -> BTreeMap<OwnedDeviceId, Vec<Json>> {
    let mut mail = BTreeMap::<_, Vec<_>>::new();
    for (target, event) in messages {
        let recipients = match target {
            Some(device) if DEVICES.contains(txn, (user, &device)) => vec![device],
            Some(_) => Vec::new(),
            None => devices::all(txn, user),
        };
        for device in recipients {
            mail.entry(device).or_default().push(event.clone());
        }
    }
    mail
}

fn acknowledge(txn: &mut Txn, command: AcknowledgeToDevice) -> Result<()> {
    txn.check_era()?;
    let AcknowledgeToDevice { user, device, upto } = command;
    let after = ACKNOWLEDGED.get(txn, (&user, &device)).unwrap_or(0);
    let numbers: Vec<u64> = if upto.saturating_sub(after) <= LOOKUPS_A_SCAN {
        (after + 1..=upto)
            .filter(|number| INBOXES.contains(txn, (&user, &device, number)))
            .collect()
    } else {
        let numbers = || stored(txn, &user, &device, after, upto).map(|message| message.number);
        let mut first = Vec::from_iter(numbers().take(DISCARDED_A_COMMIT));
        if first.len() == DISCARDED_A_COMMIT {
            first.extend(numbers().next_back());
        }
        first
    };
    if numbers.len() > DISCARDED_A_COMMIT {
        txn.enqueue(&EmptyInbox { user: user.clone(), device: device.clone() });
    } else {
        numbers.iter().for_each(|number| delete(txn, &user, &device, *number));
    }
    // Not `upto` itself, or a cursor from the future would hide messages yet to come.
    if let Some(last) = numbers.last() {
        ACKNOWLEDGED.put(txn, (&user, &device), last);
        // Every worker that follows the account keeps its messages, and the device may come to any.
        txn.publish_account(&user, AccountChange::Acknowledged(device, *last));
    }
    Ok(())
}
