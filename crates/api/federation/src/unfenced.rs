//! Commits a live conversation's events without a fence, which in a busy cluster takes a whole beat.
//!
//! The fence would only show this worker that their server has been denied. The write carries a voucher
//! instead, as a user's message does, and no denial is acknowledged while that could still be taken.
//!
//! This is only a first try. After anything unusual the transaction goes the whole way, behind the fence, as
//! if its server had sent it again.

use std::time::Duration;

use futures::future::join_all;
use halyard_http::Ctx;
use ruma::OwnedServerName;
use serde_json::value::RawValue;
use tokio::time::timeout;

use crate::{
    judge::{Verdicts, judge_vouched},
    spool,
    transaction::by_room,
};

/// More are a backlog, which gains little.
const MOST_EVENTS: usize = 8;
/// The whole way knows what to do about a partition or a key that is out of reach.
const PATIENCE: Duration = Duration::from_millis(250);

/// `None` if the transaction must still be taken. Some of its events may then be committed already.
pub async fn take(
    ctx: &Ctx,
    origin: &OwnedServerName,
    events: &[Box<RawValue>],
) -> Option<Verdicts> {
    ((1..=MOST_EVENTS).contains(&events.len()) && !ctx.cluster.is_any_down()).then_some(())?;
    let voucher = ctx.worker.vouch_for_policy()?;
    let taking = async {
        ctx.peers.admit(origin).await.ok()?;
        spool::keeps_nothing_of(ctx, origin).await.then_some(())?;
        let rooms = by_room(events.to_vec(), Default::default()).into_iter();
        let rooms =
            rooms.map(|(room, part)| judge_vouched(ctx, origin, room, part.events, voucher));
        let verdicts: Option<Vec<_>> = join_all(rooms).await.into_iter().collect();
        // Without a write, no voucher has been checked.
        Some(Verdicts::from_iter(verdicts?.into_iter().flatten())).filter(|it| !it.is_empty())
    };
    let verdicts = timeout(PATIENCE, taking).await.ok()??;
    metrics::counter!("halyard_federation_transactions_unfenced_total").increment(1);
    Some(verdicts)
}
