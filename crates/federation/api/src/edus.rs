//! Takes in a transaction's EDUs. A server speaks only for its own users, in rooms that admit it.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use halyard_http::Services;
use halyard_model::{Receipt, Record, Result, TypingRecord};
use halyard_protocol::history::SetReceipt;
use ruma::{
    OwnedRoomId, OwnedUserId, ServerName,
    api::federation::transactions::edu::{DirectDeviceContent, Edu, ReceiptData},
    serde::Raw,
};

use crate::{
    fetch::unless_refused,
    room::{admit, is_joined},
};

/// The EDU does not say for how long, and its sender repeats it.
const TYPING_MS: u32 = 60_000;
const MAX_RECEIPTS: usize = 5000;
const ACCOUNT_WRITES_AT_ONCE: usize = 128;

/// One room's EDUs. A user's later one replaces an earlier one.
#[derive(Default)]
pub struct RoomEdus {
    typing: HashMap<OwnedUserId, bool>,
    receipts: HashMap<(OwnedUserId, Option<String>), Receipt>,
}

pub type ForRooms = HashMap<OwnedRoomId, RoomEdus>;
/// By the user whom they come from and the one, if any, whom they are for. Only these keep order.
pub type ForAccounts = HashMap<(OwnedUserId, Option<OwnedUserId>), Vec<Edu>>;

/// Leaves out EDUs that are malformed, of a kind that we ignore, or about another server's user.
pub fn sort(origin: &ServerName, edus: Vec<Raw<Edu>>) -> (ForRooms, ForAccounts) {
    let (mut rooms, mut accounts) = (ForRooms::new(), ForAccounts::new());
    let mut receipts = Vec::new();
    for edu in edus.iter().filter_map(|edu| edu.deserialize().ok()) {
        let user = match &edu {
            Edu::DirectToDevice(batch) => {
                for (user, devices) in &batch.messages {
                    let (sender, id) = (batch.sender.clone(), batch.message_id.clone());
                    let mut part =
                        DirectDeviceContent::new(sender.clone(), batch.ev_type.clone(), id);
                    part.messages.insert(user.clone(), devices.clone());
                    accounts
                        .entry((sender, Some(user.clone())))
                        .or_default()
                        .push(Edu::DirectToDevice(part));
                }
                continue;
            }
            Edu::DeviceListUpdate(update) => &update.user_id,
            Edu::SigningKeyUpdate(update) => &update.user_id,
            Edu::Typing(typing) if typing.user_id.server_name() == origin => {
                let room = rooms.entry(typing.room_id.clone()).or_default();
                room.typing.insert(typing.user_id.clone(), typing.typing);
                continue;
            }
            Edu::Receipt(content) => {
                for (room, all) in &content.receipts {
                    let own = all.read.iter().filter(|(user, _)| user.server_name() == origin);
                    receipts.extend(own.filter_map(|each| Some((room.clone(), receipt(each)?))));
                }
                continue;
            }
            _ => continue,
        };
        accounts.entry((user.clone(), None)).or_default().push(edu);
    }
    for (room, receipt) in receipts.into_iter().take(MAX_RECEIPTS) {
        let key = (receipt.user.clone(), receipt.thread.clone());
        rooms.entry(room).or_default().receipts.insert(key, receipt);
    }
    (rooms, accounts)
}

fn receipt((user, read): (&OwnedUserId, &ReceiptData)) -> Option<Receipt> {
    Some(Receipt {
        user: user.clone(),
        private: false,
        thread: read.data.thread.as_str().map(str::to_owned),
        event: read.event_ids.first()?.clone(),
        ts: read.data.ts.map_or(0, |ts| ts.0.into()),
    })
}

pub async fn into_accounts(
    services: &Services,
    origin: &ServerName,
    edus: ForAccounts,
) -> Result<()> {
    let streams = stream::iter(edus.into_values()).map(Ok);
    let applied = streams.try_for_each_concurrent(ACCOUNT_WRITES_AT_ONCE, |edus| async move {
        for edu in edus {
            halyard_account_api::receive_edu(services, origin, edu).await?;
        }
        Ok(())
    });
    applied.await
}

pub async fn into_rooms(services: &Services, origin: &ServerName, edus: ForRooms) -> Result<()> {
    let rooms = edus.into_iter().map(|(room, edus)| async move {
        if unless_refused(admit(services, &room, origin).await)?.is_none() {
            return Ok(());
        }
        let room = &room;
        let typing = edus.typing.into_iter().map(|(user, typing)| async move {
            if is_joined(services, room, &user).await? {
                let timeout_ms = if typing { TYPING_MS } else { 0 };
                let record = TypingRecord { room: room.clone(), user, timeout_ms };
                services.cluster.append(vec![Record::Typing(record)]).await?;
            }
            Ok(())
        });
        let receipts = edus.receipts.into_values().map(|receipt| async move {
            unless_refused(services.cluster.write(SetReceipt { room: room.clone(), receipt }).await)
        });
        futures::try_join!(try_join_all(typing), try_join_all(receipts)).map(drop)
    });
    try_join_all(rooms).await.map(drop)
}
