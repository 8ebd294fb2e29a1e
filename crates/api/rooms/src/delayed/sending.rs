//! Sends each delayed event of this worker's slots when it is due.

use std::{sync::Arc, time::Duration};

use halyard_http::{Ctx, Services};
use halyard_model::{Error, Frontier, PartitionId, Result, Transaction};
use halyard_protocol::{
    delayed::{Claim, ClaimDelayed, DelayId, FindDelayed, FinishDelayed, Outcome},
    rooms::SendEvent,
    tasks::Slot,
};
use halyard_runner::{Tasks, back_off, run_tasks};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::membership::send_as_member;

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
        match ctx.cluster.write(ClaimDelayed { id: id.clone(), even_if_early: false }).await {
            Ok(Claim::Early { by_ms }) => Ok(Some(Duration::from_millis(by_ms))),
            Ok(Claim::Granted(event)) => {
                ctx.write_limiter.check(id.user.as_str())?;
                send_claimed(ctx, id.clone(), *event).await.map(|_| None)
            }
            Ok(Claim::Over(_)) | Err(Error::Refused { status: 404, .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

pub async fn send_claimed(ctx: &Services, id: DelayId, event: SendEvent) -> Result<Outcome> {
    let transaction = Some(Transaction::of_delayed(id.name.clone()));
    let event = SendEvent { transaction, ..event };
    let outcome = match send_as_member(ctx, event).await {
        Ok(event) => Outcome::Sent(event),
        Err(error) if error.is_refusal() && !error.is_moved() => Outcome::Failed(error),
        Err(error) => return Err(error.in_doubt()),
    };
    let finish = FinishDelayed { id, outcome: outcome.clone() };
    ctx.cluster.write(finish).await.map_err(Error::in_doubt)?;
    Ok(outcome)
}
