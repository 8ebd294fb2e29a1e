//! Sees to it that every event which gets 200 is committed, refused for good, or in its room's
//! [inbox](halyard_protocol::inbox), and judges those again.
//!
//! A 503 would do as well, but it holds up all else that the sender has for us. An event leaves one
//! tray only after it has been committed, refused, or stored in another.

mod patience;

use halyard_cluster::paid_by;
use halyard_http::{Ctx, Quotas};
use halyard_model::{Error, Hint, Json, Result};
use halyard_protocol::{
    Payer,
    inbox::{Awaits, Park, ReadTray, Tray, Unpark},
};
use patience::Patience;
use ruma::{OwnedServerName, RoomId};
use serde_json::value::RawValue;

use crate::{
    handshake::take_over_dropped,
    judge::{Unplaced, Verdicts, judge},
    refusals::unless_refused,
    room::admit,
};

/// Fails only if the sender should try again.
pub async fn judge_or_park(
    ctx: &Ctx,
    origin: &OwnedServerName,
    room: &RoomId,
    events: Vec<Box<RawValue>>,
) -> Result<Verdicts> {
    let first_event = events.first().map_or("", |event| event.get());
    let patience = Patience { ctx, key: (origin.clone(), room.to_owned()), first_event };
    let all = || events.iter().map(|event| Json::from(&**event)).collect();
    let (judged, is_overdue) = tokio::select! {
        judged = judge(ctx, origin, room, events.clone()) => (judged, false),
        () = patience.runs_out() => (Err(Error::unavailable("the events take too long")), true),
    };
    let (verdicts, unplaced) = match judged {
        Ok(judged) => {
            patience.renew();
            judged
        }
        // No retry soon would find more space.
        Err(error @ Error::Unavailable(_))
            if (is_overdue || Quotas::is_lack_of_room(&error) || patience.is_spent().await)
                && is_admitted(ctx, room, origin).await? =>
        {
            (Verdicts::new(), Unplaced { unjudged: all(), ..Unplaced::default() })
        }
        Err(error) => return Err(error),
    };
    if unplaced.is_behind_handshake {
        // The handshake may bring another ACL. And a knock's answer is for a room that we do not enter.
        let tray = Tray::new(room, origin, Awaits::Answer);
        return park(ctx, Park { tray, events: all(), is_quiet: false }).await.and(Ok(verdicts));
    }
    for (awaits, events) in by_tray(unplaced, all) {
        keep(ctx, Park { tray: Tray::new(room, origin, awaits), events, is_quiet: false }).await?;
    }
    Ok(verdicts)
}

/// Outside a room, a verdict rests on no state or a stale one. So a join must judge `all` again.
fn by_tray(unplaced: Unplaced, all: impl Fn() -> Vec<Json>) -> [(Awaits, Vec<Json>); 3] {
    [
        (Awaits::Answer, unplaced.unjudged),
        (Awaits::History, unplaced.unfetched),
        (Awaits::Entry, if unplaced.is_outside { all() } else { Vec::new() }),
    ]
}

async fn is_admitted(ctx: &Ctx, room: &RoomId, origin: &OwnedServerName) -> Result<bool> {
    Ok(unless_refused(admit(ctx, room, origin).await)?.is_some())
}

/// Events that lack a key have not faced the room's ACL yet.
async fn keep(ctx: &Ctx, command: Park) -> Result<()> {
    let Park { tray: Tray { room, origin, awaits }, events, .. } = &command;
    if events.is_empty() || *awaits == Awaits::Answer && !is_admitted(ctx, room, origin).await? {
        return Ok(());
    }
    park(ctx, command).await
}

/// A server that is over its quota is put off, and so keeps the events itself.
async fn park(ctx: &Ctx, command: Park) -> Result<()> {
    ctx.cluster.write(command).await.map_err(Error::unavailable)
}

/// Goes once through the first `count` events of a tray, as if their server had sent them again.
/// It stops at those that a handshake keeps back.
pub async fn judge_again(ctx: &Ctx, tray: Tray, count: u64) -> Result<Pass> {
    let (mut from, mut judged) = (0, 0);
    while judged < count {
        let page = ctx.read(ReadTray { tray: tray.clone(), from }).await?;
        let Some((last, _)) = page.last() else { break };
        (from, judged) = (last + 1, judged + page.len() as u64);
        let judging = paid_by(Some(Payer::server(&tray.origin)), judge_page(ctx, &tray, page));
        match judging.await {
            Ok(Pass::Whole) => {}
            Ok(Pass::BehindHandshake) => {
                return take_over_dropped(ctx, &tray.room).await.map(|_| Pass::BehindHandshake);
            }
            Err(error) => {
                tracing::debug!(?tray, %error, "another server's events are still waiting in the inbound queue")
            }
        }
    }
    Ok(Pass::Whole)
}

#[derive(PartialEq)]
pub enum Pass {
    Whole,
    BehindHandshake,
}

async fn judge_page(ctx: &Ctx, tray: &Tray, mut page: Vec<(u64, Json)>) -> Result<Pass> {
    let events = Vec::from_iter(page.iter().map(|(_, event)| event.clone()));
    let raw = events.iter().map(Json::to_raw).collect();
    let (_, unplaced) = judge(ctx, &tray.origin, &tray.room, raw).await?;
    if unplaced.is_behind_handshake {
        return Ok(Pass::BehindHandshake);
    }
    for (awaits, mut waiting) in by_tray(unplaced, || events.clone()) {
        let stays = awaits == tray.awaits;
        if stays {
            page.retain(|(_, event)| !waiting.contains(event));
            waiting.retain(|event| !events.contains(event));
        }
        let tray = Tray { awaits, ..tray.clone() };
        keep(ctx, Park { tray, events: waiting, is_quiet: stays }).await?;
    }
    if page.is_empty() {
        return Ok(Pass::Whole);
    }
    let events = page.iter().map(|(place, event)| (*place, Hint::of(event.as_str()))).collect();
    ctx.cluster.write(Unpark { tray: tray.clone(), events }).await.map(|()| Pass::Whole)
}
