//! What one request holds of the budget for answers. No principal can hold all of that.
//!
//! Its first bytes come from a budget of their own, so that huge answers hold up only each other.
//! Three quarters of that are kept for one request of each principal.

use std::sync::Arc;

use halyard_model::Result;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use crate::{
    Budget, Principal, Resources, Share, overloaded,
    principal::Present,
    tab::{BehindOwnAnswers, PATIENCE},
};

/// Enough for the longest page of history.
const FIRST_BYTES: usize = 24 << 20;
const HUGE_BYTES: usize = 32 << 20;

/// A node's memory for answers.
pub struct Answers {
    first: Budget,
    further: Budget,
    /// The bytes of `first` that are open to requests beside their principal's foremost.
    beside: Semaphore,
}

impl Default for Answers {
    fn default() -> Self {
        let [first, further] = [256 << 20, 512 << 20].map(|bytes| Budget::new(bytes, PATIENCE));
        Self { first, further, beside: Semaphore::new(64 << 20) }
    }
}

pub struct Drawn {
    resources: Resources,
    first: Share<'static>,
    further: Share<'static>,
    large: Option<OwnedSemaphorePermit>,
    foremost: Option<OwnedSemaphorePermit>,
    beside: SemaphorePermit<'static>,
    huge: Option<OwnedSemaphorePermit>,
    principal: Option<Present>,
}

impl Drawn {
    pub fn nothing(resources: Resources) -> Self {
        let answers = &resources.0.answers;
        Self {
            resources,
            first: answers.first.share(),
            further: answers.further.share(),
            large: None,
            foremost: None,
            beside: answers.beside.try_acquire_many(0).expect("it is never closed"),
            huge: None,
            principal: None,
        }
    }

    pub async fn raise_to(&mut self, principal: Option<Principal>, bytes: usize) -> Result<()> {
        // Whoever has the overdraft must not wait for anyone, because they may be waiting for it.
        if let Some(principal) = principal.filter(|_| !self.further.is_overdrawn()) {
            let (shared, _noted) = (self.resources.0, BehindOwnAnswers::note());
            let allotment =
                self.principal.get_or_insert_with(|| shared.allotments.of(principal)).allotment();
            take(&mut self.large, &allotment.large_answers).await?;
            let lacking = bytes.min(FIRST_BYTES).saturating_sub(self.beside.num_permits());
            if lacking > 0 && self.foremost.is_none() && !self.first.is_overdrawn() {
                tokio::select! {
                    biased;
                    Ok(turn) = allotment.foremost_answer.clone().acquire_owned() => self.foremost = Some(turn),
                    Ok(more) = shared.answers.beside.acquire_many(lacking as u32) => self.beside.merge(more),
                    () = sleep(PATIENCE) => return Err(overloaded()),
                }
            }
            if bytes > HUGE_BYTES {
                take(&mut self.huge, &allotment.huge_answer).await?;
            }
        }
        self.first.raise_to(bytes.min(FIRST_BYTES)).await?;
        self.further.raise_to(bytes.saturating_sub(FIRST_BYTES)).await
    }

    pub fn lower_to(&mut self, bytes: usize) {
        self.first.lower_to(bytes.min(FIRST_BYTES));
        self.further.lower_to(bytes.saturating_sub(FIRST_BYTES));
        self.huge.take_if(|_| bytes <= HUGE_BYTES);
        drop(self.beside.split(self.beside.num_permits().saturating_sub(bytes)));
        if bytes == 0 {
            (self.large, self.foremost, self.principal) = (None, None, None);
        }
    }
}

async fn take(held: &mut Option<OwnedSemaphorePermit>, from: &Arc<Semaphore>) -> Result<()> {
    if held.is_none() {
        let taken = timeout(PATIENCE, from.clone().acquire_owned()).await;
        *held = taken.map_err(|_| overloaded())?.ok();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    static PRINCIPALS: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

    /// While these principals draw all that they can.
    async fn draw_a_page_beside(principals: &'static [&str]) -> Option<Result<()>> {
        let resources = Resources::default();
        for (name, nth) in principals.iter().cycle().zip(0..32) {
            tokio::spawn(async move {
                let mut drawn = Drawn::nothing(resources);
                for mib in 1..=if nth < 2 { 2048 } else { 32 } {
                    _ = drawn.raise_to(Some(Principal::named(name)), mib << 20).await;
                }
                std::future::pending::<()>().await;
            });
        }
        tokio::time::sleep(PATIENCE / 2).await;
        Drawn::nothing(resources).raise_to(Some(Principal::named("cy")), FIRST_BYTES).now_or_never()
    }

    #[test]
    fn it_takes_nine_principals_to_hold_up_a_page_of_history() {
        let beside = |principals| {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            runtime
                .enable_time()
                .start_paused(true)
                .build()
                .unwrap()
                .block_on(draw_a_page_beside(principals))
        };
        assert_eq!(beside(&PRINCIPALS[..8]), Some(Ok(())));
        assert_eq!(beside(&PRINCIPALS), None, "that gap has been closed");
    }
}
