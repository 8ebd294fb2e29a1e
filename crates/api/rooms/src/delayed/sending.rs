//! Sends each delayed event of this worker's slots when it is due.

use std::{sync::Arc, time::Duration};

use halyard_cluster::stamped;
use halyard_http::{Ctx, Services};
use halyard_model::{Error, Format, Frontier, PartitionId, Position, Result, Transaction};
use halyard_protocol::{
    Disorder, Stamp,
    delayed::{Claim, ClaimDelayed, DelayId, FindDelayed, FinishDelayed, Outcome, ReadDelayClaim},
    rooms::SendEvent,
    tasks::Slot,
};
use halyard_runner::{Tasks, back_off, run_tasks};
use ruma::OwnedEventId;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{membership::send_as_member, send::check_invitee};

pub fn send_delayed_events(ctx: Ctx) {
    run_tasks(ctx.cluster.clone(), ctx.feed.clone(), Arc::new(Timers(ctx)));
}

struct Timers(Ctx);

impl Tasks for Timers {
    type Id = DelayId;

    async fn list(&self, log: &Frontier, on: PartitionId, slots: &[Slot]) -> Result<Vec<DelayId>> {
        self.0.cluster.read_partition(log, on, FindDelayed { slots: slots.to_vec() }).await
    }

    async fn run(&self, id: &DelayId, changed: &Notify) {
        let (mut due, mut first_asked) = (Instant::now(), None);
        loop {
            let asked = *first_asked.get_or_insert_with(|| self.0.feed.current().position);
            let wait = match self.send_if_due(id, asked).await {
                Ok(None) => return,
                Ok(Some(wait)) => {
                    (due, first_asked) = (Instant::now() + wait, None);
                    wait
                }
                Err(Error::Overloaded { retry_after_ms }) => {
                    back_off(due.elapsed()).max(Duration::from_millis(retry_after_ms))
                }
                Err(_) => back_off(due.elapsed()),
            };
            _ = timeout(wait, changed.notified()).await;
        }
    }
}

impl Timers {
    /// Returns how long it has still to wait, unless it is over.
    async fn send_if_due(&self, id: &DelayId, asked: Position) -> Result<Option<Duration>> {
        let Self(ctx) = self;
        let (log, claim) =
            (ctx.feed.current(), ClaimDelayed { id: id.clone(), even_if_early: false });
        // Only a stamped command learns of lost history.
        let event = match stamped(Some(Stamp::of_job(log.position, &log)), ctx.cluster.write(claim))
            .await
        {
            Ok(Claim::Early { by_ms }) => return Ok(Some(Duration::from_millis(by_ms))),
            Ok(Claim::Granted(event)) => {
                ctx.write_limiter.check(id.user.as_str())?;
                event
            }
            Ok(Claim::GrantedFreely(event)) => event,
            Ok(Claim::Over(_)) | Err(Error::Refused { status: 404, .. }) => return Ok(None),
            Err(error) => return Err(error),
        };
        send_claimed(ctx, id.clone(), *event, asked).await.map(|_| None)
    }
}

/// `asked` is where the log stood when the caller first asked for the claim.
pub async fn send_claimed(
    ctx: &Services,
    id: DelayId,
    event: SendEvent,
    asked: Position,
) -> Result<Outcome> {
    let transaction = Some(Transaction::of_delayed(id.name.clone()));
    let event = SendEvent { transaction, ..event };
    let outcome = match send_in_order(ctx, &id, event, asked).await {
        Ok(event) => Outcome::Sent(event),
        Err(error) if Disorder::of(&error).is_some() => {
            Outcome::Failed(Error::refused(409, "M_UNKNOWN", "You have set this state since"))
        }
        Err(error) if error.is_refusal() && !error.is_moved() => Outcome::Failed(error),
        Err(error) => return Err(error.in_doubt()),
    };
    let finish = FinishDelayed { id, outcome: outcome.clone() };
    ctx.cluster.write(finish).await.map_err(Error::in_doubt)?;
    Ok(outcome)
}

async fn send_in_order(
    ctx: &Services,
    id: &DelayId,
    event: SendEvent,
    asked: Position,
) -> Result<OwnedEventId> {
    check_invitee(ctx, &event.draft).await?;
    let stamp = match event.draft.state_key {
        Some(_) => Some(stamp_of_claim(ctx, id, asked).await?),
        None => None,
    };
    stamped(stamp, send_as_member(ctx, event)).await
}

/// Before format 6 no store tells where an event was claimed, so a worker that takes over stamps it too late.
async fn stamp_of_claim(ctx: &Services, id: &DelayId, asked: Position) -> Result<Stamp> {
    let log = ctx.feed.fresh().await?;
    if ctx.cluster.format() < Format(6) {
        return Ok(Stamp::of_job(asked, &log));
    }
    // If it is final by now, the room need only tell what became of it.
    let claim = ctx.cluster.read(&log, ReadDelayClaim { id: id.clone() }).await?;
    Ok(claim.map_or(Stamp::ABANDONED, |claim| Stamp::of_job(claim.position, &log)))
}
