//! Sends each delayed event of this worker's slots when it is due.

use std::{sync::Arc, time::Duration};

use halyard_cluster::stamped;
use halyard_http::{Ctx, Services};
use halyard_model::{Error, Frontier, PartitionId, Result, Transaction};
use halyard_protocol::{
    Disorder, Stamp,
    delayed::{
        Claim, ClaimDelayed, DelayId, FindDelayed, FinishDelayed, Outcome, ReadDelayClaim,
        SetInviteAside,
    },
    rooms::{ReadRoomVersion, SendEvent},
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
        let mut due = Instant::now();
        loop {
            let wait = match self.send_if_due(id).await {
                Ok(None) => return,
                Ok(Some(wait)) => {
                    due = Instant::now() + wait;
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
    async fn send_if_due(&self, id: &DelayId) -> Result<Option<Duration>> {
        let Self(ctx) = self;
        let (log, claim) =
            (ctx.feed.current(), ClaimDelayed { id: id.clone(), even_if_early: false });
        // Only a stamped command learns of lost history.
        let (event, is_limited) = match stamped(
            Some(Stamp::of_job(log.position, &log)),
            ctx.cluster.write(claim),
        )
        .await
        {
            Ok(Claim::Early { by_ms }) => return Ok(Some(Duration::from_millis(by_ms))),
            Ok(Claim::Granted(event)) => (event, true),
            Ok(Claim::GrantedFreely(event)) => (event, false),
            Ok(Claim::Over(_)) | Err(Error::Refused { status: 404, .. }) => return Ok(None),
            Err(error) => return Err(error),
        };
        if is_limited {
            ctx.write_limiter.check(id.user.as_str())?;
        }
        send_claimed(ctx, id.clone(), *event).await.map(|_| None)
    }
}

pub async fn send_claimed(ctx: &Services, id: DelayId, event: SendEvent) -> Result<Outcome> {
    let transaction = Some(Transaction::of_delayed(id.name.clone()));
    let event = SendEvent { transaction, ..event };
    let outcome = match send_in_order(ctx, &id, event).await {
        Ok(event) => Outcome::Sent(event),
        Err(error) if Disorder::of(&error).is_some() => {
            Outcome::Failed(Error::refused(409, "M_UNKNOWN", "You have set this state since"))
        }
        Err(error) if error.is_refusal() && !error.is_moved() => Outcome::Failed(error),
        Err(error) => return Err(error),
    };
    let finish = FinishDelayed { id, outcome: outcome.clone() };
    ctx.cluster.write(finish).await?;
    Ok(outcome)
}

async fn send_in_order(ctx: &Services, id: &DelayId, event: SendEvent) -> Result<OwnedEventId> {
    let invitable = check_invitee(ctx, &event.draft).await;
    if invitable.as_ref().is_err_and(|it| !it.is_refusal()) {
        ctx.read(ReadRoomVersion { room: event.room.clone() }).await?;
        ctx.cluster.write(SetInviteAside { id: id.clone() }).await?;
    }
    invitable?;
    let stamp = match event.draft.state_key {
        Some(_) => Some(stamp_of_claim(ctx, id).await?),
        None => None,
    };
    stamped(stamp, send_as_member(ctx, event)).await
}

async fn stamp_of_claim(ctx: &Services, id: &DelayId) -> Result<Stamp> {
    let log = ctx.feed.fresh().await?;
    // If it is final by now, the room need only tell what became of it.
    let claim = ctx.cluster.read(&log, ReadDelayClaim { id: id.clone() }).await?;
    Ok(claim.map_or(Stamp::ABANDONED, |claim| Stamp::of_job(claim.position, &log)))
}
