//! What one request holds of the budget for answers. No party can hold all of that.
//!
//! Its first bytes come from a budget of their own, so that huge answers hold up only each other.
//! Three quarters of that are kept for one request of each party.

use std::sync::Arc;

use halyard_model::Result;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

use crate::{Budget, Party, Share, overloaded, party::Present, tab::PATIENCE};

/// Enough for the longest page of history.
const FIRST_BYTES: usize = 24 << 20;
const HUGE_BYTES: usize = 32 << 20;

static FIRST: Budget = Budget::new(256 << 20, PATIENCE);
static FURTHER: Budget = Budget::new(512 << 20, PATIENCE);
/// The bytes of [`FIRST`] that are open to requests beside their party's foremost.
static BESIDE: Semaphore = Semaphore::const_new(64 << 20);

pub struct Drawn {
    first: Share<'static>,
    further: Share<'static>,
    large: Option<OwnedSemaphorePermit>,
    foremost: Option<OwnedSemaphorePermit>,
    beside: SemaphorePermit<'static>,
    huge: Option<OwnedSemaphorePermit>,
    party: Option<Present>,
}

impl Drawn {
    pub fn nothing() -> Self {
        Self {
            first: FIRST.share(),
            further: FURTHER.share(),
            large: None,
            foremost: None,
            beside: BESIDE.try_acquire_many(0).expect("it is never closed"),
            huge: None,
            party: None,
        }
    }

    pub async fn raise_to(&mut self, party: Option<Party>, bytes: usize) -> Result<()> {
        // Whoever has the overdraft must not wait for anyone, because they may be waiting for it.
        if let Some(party) = party.filter(|_| !self.further.is_overdrawn()) {
            let allotment = self.party.get_or_insert_with(|| Present::new(party)).allotment();
            take(&mut self.large, &allotment.large_answers).await?;
            let lacking = bytes.min(FIRST_BYTES).saturating_sub(self.beside.num_permits());
            if lacking > 0 && self.foremost.is_none() && !self.first.is_overdrawn() {
                tokio::select! {
                    biased;
                    Ok(turn) = allotment.foremost_answer.clone().acquire_owned() => self.foremost = Some(turn),
                    Ok(more) = BESIDE.acquire_many(lacking as u32) => self.beside.merge(more),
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
            (self.large, self.foremost, self.party) = (None, None, None);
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

    static PARTIES: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

    /// While these parties draw all that they can.
    async fn draw_a_page_beside(parties: &'static [&str]) -> Option<Result<()>> {
        for (name, nth) in parties.iter().cycle().zip(0..32) {
            tokio::spawn(async move {
                let mut drawn = Drawn::nothing();
                for mib in 1..=if nth < 2 { 2048 } else { 32 } {
                    _ = drawn.raise_to(Some(Party::named(name)), mib << 20).await;
                }
                std::future::pending::<()>().await;
            });
        }
        tokio::time::sleep(PATIENCE / 2).await;
        Drawn::nothing().raise_to(Some(Party::named("cy")), FIRST_BYTES).now_or_never()
    }

    #[test]
    fn it_takes_nine_parties_to_hold_up_a_page_of_history() {
        let beside = |parties| {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            runtime
                .enable_time()
                .start_paused(true)
                .build()
                .unwrap()
                .block_on(draw_a_page_beside(parties))
        };
        assert_eq!(beside(&PARTIES[..8]), Some(Ok(())));
        assert_eq!(beside(&PARTIES), None, "that gap has been closed");
    }
}
