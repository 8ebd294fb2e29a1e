//! Takes in a transaction's EDUs. A server speaks only for its own users, in rooms that admit it.

use std::{collections::HashMap, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use halyard_http::{Ctx, Services};
use halyard_model::{Error, Frontier, Membership, Receipt, Result, StateKey, TypingRecord};
use halyard_protocol::history::{SetLateReceipt, SetReceipt};
use ruma::{
    ID_MAX_BYTES, OwnedRoomId, OwnedUserId, RoomId, ServerName, UserId,
    api::federation::transactions::edu::{Edu, ReceiptData},
    serde::Raw,
};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::{
    fetch::unless_refused,
    room::{admit, is_joined, state_at},
};

/// The EDU does not say for how long, and its sender repeats it.
const TYPING_MS: u32 = 60_000;
const TYPING_OFFERS: usize = 8;
const MAX_RECEIPTS: usize = 5000;
/// In one room. More would stand in front of its messages.
const RECEIPTS_AT_ONCE: usize = 128;
const JOIN_AWAITED_FOR: Duration = Duration::from_secs(600);
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// Any server can send receipts of users who never join, so few wait, and only in memory.
static EARLY_RECEIPTS: Semaphore = Semaphore::const_new(1000);

/// One room's EDUs. A user's later one replaces an earlier one.
#[derive(Default)]
pub struct RoomEdus {
    typing: HashMap<OwnedUserId, bool>,
    receipts: HashMap<(OwnedUserId, Option<String>), Receipt>,
}

impl RoomEdus {
    pub fn hold_receipts(self, services: &Ctx, room: &RoomId) {
        self.receipts.into_values().for_each(|receipt| hold_for_join(services, room, receipt));
    }
}

pub type ForRooms = HashMap<OwnedRoomId, RoomEdus>;

/// Sorts typing and receipts by room, and passes on the other kinds. Leaves out EDUs that are
/// malformed, and typing and receipts of another server's user.
pub fn sort(origin: &ServerName, edus: Vec<Raw<Edu>>) -> (ForRooms, Vec<Edu>) {
    let (mut rooms, mut others) = (ForRooms::new(), Vec::new());
    let mut receipts = Vec::new();
    for edu in edus.iter().filter(|edu| is_heeded(edu)).filter_map(|edu| edu.deserialize().ok()) {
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

/// Any other kind would be parsed into a tree, which can take ninety times its text.
fn is_heeded(edu: &Raw<Edu>) -> bool {
    let kind = edu.get_field::<String>("edu_type").ok().flatten().unwrap_or_default();
    let for_accounts = ["m.direct_to_device", "m.device_list_update", "m.signing_key_update"];
    ["m.typing", "m.receipt"].iter().chain(&for_accounts).any(|heeded| *heeded == kind)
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
    before: Option<&Frontier>,
    frontier: &Frontier,
    room: &RoomId,
    RoomEdus { typing, receipts }: RoomEdus,
) -> Result<()> {
    let typing = async {
        if typing.is_empty() {
            return Ok(());
        }
        let keys = typing.keys().map(StateKey::member).collect();
        let members = state_at(services, frontier, room, Some(keys)).await?;
        let joined = members.iter().filter(|member| member.membership == Some(Membership::Join));
        let notices = joined.filter_map(|member| {
            let user = UserId::parse(member.state_key.as_deref()?).ok()?;
            let timeout_ms = if *typing.get(&user)? { TYPING_MS } else { 0 };
            Some(TypingRecord::new(room.to_owned(), user, timeout_ms).having_seen(frontier))
        });
        order_typing(services, notices.collect()).await
    };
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
                unless_refused(services.cluster.write(late).await).map(drop)
            }
            Err(Error::Refused { status: 403, .. }) => {
                hold_for_join(services, room, receipt);
                Ok(())
            }
            outcome => unless_refused(outcome).map(drop),
        }
    };
    let receipts: Vec<_> = receipts.into_values().map(set).collect();
    let receipts = stream::iter(receipts).buffer_unordered(RECEIPTS_AT_ONCE).try_collect::<()>();
    futures::try_join!(typing, receipts).map(drop)
}

/// A join comes from the server that hosted it, so the joiner's own receipt can overtake it.
fn hold_for_join(services: &Ctx, room: &RoomId, receipt: Receipt) {
    let thread = receipt.thread.as_deref().unwrap_or_default();
    let ids = [receipt.user.as_str(), receipt.event.as_str(), thread];
    if ids.iter().any(|id| id.len() > ID_MAX_BYTES) {
        return;
    }
    let Ok(permit) = EARLY_RECEIPTS.try_acquire() else { return };
    let (services, late) = (services.clone(), SetLateReceipt { room: room.into(), receipt });
    tokio::spawn(async move {
        let (_permit, began) = (permit, Instant::now());
        while began.elapsed() < JOIN_AWAITED_FOR {
            sleep((began.elapsed() / 2).clamp(Duration::from_millis(500), MAX_PAUSE)).await;
            if let Ok(None | Some(true)) = unless_refused(set_if_joined(&services, &late).await) {
                break;
            }
        }
    });
}

async fn set_if_joined(services: &Services, late: &SetLateReceipt) -> Result<bool> {
    let SetLateReceipt { room, receipt: Receipt { user, .. } } = late;
    let has_joined = is_joined(services, room, user).await?;
    if has_joined {
        admit(services, room, user.server_name()).await?;
        services.cluster.write(late.clone()).await?;
    }
    Ok(has_joined)
}

/// A notice is refused if it races with the end of the last one, or with a new leader of the log.
async fn order_typing(services: &Services, mut notices: Vec<TypingRecord>) -> Result<()> {
    for _ in 0..TYPING_OFFERS {
        let refused = services.cluster.offer_typing(notices).await?;
        if refused.is_empty() {
            return Ok(());
        }
        let log = services.feed.fresh().await?;
        notices = refused.into_iter().map(|notice| notice.having_seen(&log)).collect();
    }
    Err(Error::unavailable("other notices of these users keep coming first"))
}
