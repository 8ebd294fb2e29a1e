//! Takes in a transaction's EDUs. A server speaks only for its own users, in rooms that admit it.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use halyard_answer::may_be_named;
use halyard_http::{Ctx, Entries, Mail, Services};
use halyard_model::{Error, Frontier, Membership, Receipt, Result, StateKey, TypingRecord};
use halyard_protocol::{
    history::{SetLateReceipt, SetReceipt},
    inbox::ParkReceipts,
};
use ruma::{
    OwnedRoomId, OwnedTransactionId, OwnedUserId, RoomId, ServerName, UserId,
    api::federation::transactions::edu::{
        DirectDeviceContent, Edu, ReceiptContent, ReceiptData, ReceiptMap, SigningKeyUpdateContent,
        TypingContent,
    },
    events::ToDeviceEventType,
    serde::Raw,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{refusals::unless_refused, room::state_at};

/// The EDU does not say for how long, and its sender repeats it.
const TYPING_MS: u32 = 60_000;
const TYPING_OFFERS: usize = 8;
pub const MAX_RECEIPTS: usize = 5000;
/// In one room. More would stand in front of its messages.
const RECEIPTS_AT_ONCE: usize = 128;

/// One room's EDUs. A user's later one replaces an earlier one.
#[derive(Default)]
pub struct RoomEdus {
    typing: HashMap<OwnedUserId, bool>,
    receipts: HashMap<(OwnedUserId, Option<String>), Receipt>,
}

impl RoomEdus {
    pub fn into_receipts(self) -> Vec<Receipt> {
        self.receipts.into_values().collect()
    }
}

pub type ForRooms = HashMap<OwnedRoomId, RoomEdus>;

/// Sorts typing and receipts by room, and passes on the other kinds. Leaves out EDUs that are
/// malformed, and typing and receipts of another server's user.
pub fn sort(services: &Services, origin: &ServerName, edus: Vec<Raw<Edu>>) -> (ForRooms, Vec<Edu>) {
    let (mut rooms, mut others) = (ForRooms::new(), Vec::new());
    let mut receipts = Vec::new();
    for edu in edus.iter().filter_map(|edu| decode(services, edu)) {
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

/// `None` for an EDU that is malformed, or of a kind that we do not heed. Of a batch, only the odd
/// entries are left out. So is all that comes from a user whom no client may be told of.
pub fn decode(services: &Services, edu: &Raw<Edu>) -> Option<Edu> {
    #[derive(Deserialize)]
    struct Envelope<'a> {
        edu_type: String,
        #[serde(borrow)]
        content: &'a RawValue,
    }
    #[derive(Deserialize)]
    struct Receipts {
        #[serde(rename = "m.read")]
        read: Entries<OwnedUserId, ReceiptData>,
    }
    #[derive(Deserialize)]
    struct Messages {
        sender: OwnedUserId,
        r#type: ToDeviceEventType,
        message_id: OwnedTransactionId,
        messages: Mail,
    }
    #[derive(Deserialize)]
    struct Rekeyed {
        user_id: OwnedUserId,
    }

    let Envelope { edu_type, content } = serde_json::from_str(edu.json().get()).ok()?;
    let (content, is_named) =
        (content.get(), |user: &UserId| may_be_named(user, &services.server_name));
    match edu_type.as_str() {
        "m.typing" => {
            let typing: TypingContent = serde_json::from_str(content).ok()?;
            is_named(&typing.user_id).then_some(Edu::Typing(typing))
        }
        "m.receipt" => {
            let rooms: Entries<OwnedRoomId, Receipts> = serde_json::from_str(content).ok()?;
            let rooms = rooms.0.into_iter().map(|(room, Receipts { read: Entries(mut read) })| {
                read.retain(|user, _| is_named(user));
                (room, ReceiptMap::new(read))
            });
            Some(Edu::Receipt(ReceiptContent::new(rooms.collect())))
        }
        "m.direct_to_device" => {
            let Messages { sender, r#type, message_id, messages } =
                serde_json::from_str(content).ok()?;
            let mut batch = DirectDeviceContent::new(sender, r#type, message_id);
            batch.messages = messages.into_messages();
            is_named(&batch.sender).then_some(Edu::DirectToDevice(batch))
        }
        // We keep no copy of remote keys, so either says only whose have changed.
        "m.device_list_update" | "m.signing_key_update" => {
            let Rekeyed { user_id } = serde_json::from_str(content).ok()?;
            is_named(&user_id).then(|| Edu::SigningKeyUpdate(SigningKeyUpdateContent::new(user_id)))
        }
        _ => None,
    }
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

/// The room's ACL must admit their server. `frontier` is from after the transaction arrived, and
/// after any of its events that may entitle their senders. `before` is from before those events,
/// which may also end a sender's stay.
pub async fn into_room(
    services: &Ctx,
    origin: &ServerName,
    before: Option<&Frontier>,
    frontier: &Frontier,
    room: &RoomId,
    RoomEdus { typing, receipts }: RoomEdus,
) -> Result<()> {
    let typing = order_typing(services, frontier, room, typing);
    let was_joined = async |user: &UserId| {
        let Some(before) = before else { return Ok(false) };
        let member = state_at(services, before, room, Some(vec![StateKey::member(user)])).await;
        let member = unless_refused(member)?.unwrap_or_default();
        Ok::<_, Error>(member.iter().any(|it| it.membership == Some(Membership::Join)))
    };
    let set = async |receipt: Receipt| {
        let command = SetReceipt { room: room.to_owned(), receipt: receipt.clone() };
        match services.cluster.write(command).await {
            Err(Error::Refused { status: 403, .. }) if was_joined(&receipt.user).await? => {
                let late = SetLateReceipt { room: room.to_owned(), receipt };
                unless_refused(services.cluster.write(late).await).map(|_| None)
            }
            Err(Error::Refused { status: 403, .. }) => Ok(Some(receipt)),
            outcome => unless_refused(outcome).map(|_| None),
        }
    };
    let receipts: Vec<_> = receipts.into_values().map(set).collect();
    let receipts = async {
        let early = stream::iter(receipts).buffer_unordered(RECEIPTS_AT_ONCE);
        let early: Vec<_> = early.try_collect().await?;
        park_receipts(services, origin, room, early.into_iter().flatten().collect()).await
    };
    futures::try_join!(typing, receipts).map(drop)
}

/// For receipts whose senders we do not know to be joined.
pub async fn park_receipts(
    services: &Services,
    origin: &ServerName,
    room: &RoomId,
    receipts: Vec<Receipt>,
) -> Result<()> {
    if receipts.is_empty() {
        return Ok(());
    }
    services
        .cluster
        .write(ParkReceipts { room: room.into(), origin: origin.into(), receipts })
        .await
}

/// A notice is refused if it races with the end of the last one, or with a new leader of the log. Workers
/// trust that its typist was joined at the position that it names, so each offer checks that again.
async fn order_typing(
    services: &Services,
    first: &Frontier,
    room: &RoomId,
    mut typing: HashMap<OwnedUserId, bool>,
) -> Result<()> {
    if typing.is_empty() {
        return Ok(());
    }
    let mut later = None;
    for _ in 0..TYPING_OFFERS {
        let frontier = later.as_deref().unwrap_or(first);
        let keys = typing.keys().map(StateKey::member).collect();
        let members = state_at(services, frontier, room, Some(keys)).await?;
        let joined = members.iter().filter(|member| member.membership == Some(Membership::Join));
        let notices = joined.filter_map(|member| {
            let user = UserId::parse(member.state_key.as_deref()?).ok()?;
            let timeout_ms = if *typing.get(&user)? { TYPING_MS } else { 0 };
            Some(TypingRecord::new(room.to_owned(), user, timeout_ms).having_seen(frontier))
        });
        let refused = services.cluster.offer_typing(notices.collect()).await?;
        typing.retain(|user, _| refused.iter().any(|notice| notice.user == *user));
        if typing.is_empty() {
            return Ok(());
        }
        later = Some(services.feed.fresh().await?);
    }
    Err(Error::unavailable("other notices of these users keep coming first"))
}
