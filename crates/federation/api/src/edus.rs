//! Takes in a transaction's EDUs. A server speaks only for its own users, in rooms that admit it.

use std::collections::HashMap;

use futures::future::try_join_all;
use halyard_http::Services;
use halyard_model::{Receipt, Record, Result, TypingRecord};
use halyard_protocol::history::SetReceipt;
use ruma::{
    OwnedRoomId, OwnedUserId, ServerName,
    api::federation::transactions::edu::{Edu, ReceiptData},
    serde::Raw,
};

use crate::{
    fetch::unless_refused,
    room::{admit, is_joined},
};

/// The EDU does not say for how long, and its sender repeats it.
const TYPING_MS: u32 = 60_000;
const MAX_RECEIPTS: usize = 5000;

/// One room's EDUs. A user's later one replaces an earlier one.
#[derive(Default)]
pub struct RoomEdus {
    typing: HashMap<OwnedUserId, bool>,
    receipts: HashMap<(OwnedUserId, Option<String>), Receipt>,
}

pub type ForRooms = HashMap<OwnedRoomId, RoomEdus>;

/// Sorts typing and receipts by room, and passes on the other kinds. Leaves out EDUs that are
/// malformed, and typing and receipts of another server's user.
pub fn sort(origin: &ServerName, edus: Vec<Raw<Edu>>) -> (ForRooms, Vec<Edu>) {
    let (mut rooms, mut others) = (ForRooms::new(), Vec::new());
    let mut receipts = Vec::new();
    for edu in edus.iter().filter_map(|edu| edu.deserialize().ok()) {
        match edu {
            Edu::Typing(typing) if typing.user_id.server_name() == origin => {
                let room = rooms.entry(typing.room_id).or_default();
                room.typing.insert(typing.user_id, typing.typing);
            }
            Edu::Typing(_) => {}
            Edu::Receipt(content) => {
                for (room, all) in &content.receipts {
                    let own = all.read.iter().filter(|(user, _)| user.server_name() == origin);
                    receipts.extend(own.filter_map(|each| Some((room.clone(), receipt(each)?))));
                }
            }
            other => others.push(other),
        }
    }
    for (room, receipt) in receipts.into_iter().take(MAX_RECEIPTS) {
        let key = (receipt.user.clone(), receipt.thread.clone());
        rooms.entry(room).or_default().receipts.insert(key, receipt);
    }
    (rooms, others)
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

pub async fn into_rooms(services: &Services, origin: &ServerName, edus: ForRooms) -> Result<()> {
    let rooms = edus.into_iter().map(|(room, edus)| async move {
        if unless_refused(admit(services, &room, origin).await)?.is_none() {
            return Ok(());
        }
        let room = &room;
        let typing = edus.typing.into_iter().map(|(user, typing)| async move {
            if is_joined(services, room, &user).await? {
                let timeout_ms = if typing { TYPING_MS } else { 0 };
                let record = TypingRecord::new(room.clone(), user, timeout_ms);
                services.cluster.append(vec![Record::Typing(record)], Vec::new()).await?;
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
