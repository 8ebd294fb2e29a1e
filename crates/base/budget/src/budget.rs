//! Bytes that are shared out in the order in which they were asked for.
//!
//! Holders may ask for more, so all of them could end up waiting for each other. Therefore one at a
//! time may overdraw. That is also how an answer that is larger than the budget gets built.

use std::time::Duration;

use halyard_model::Result;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::sleep,
};

use crate::overloaded;

pub struct Budget {
    bytes: Semaphore,
    /// More would keep everyone behind it waiting for long, and takes the overdraft instead.
    largest_share: usize,
    overdraft: Semaphore,
    patience: Duration,
}

impl Budget {
    /// Whoever has waited for `patience` is refused.
    pub const fn new(bytes: u32, patience: Duration) -> Self {
        let bytes = bytes as usize;
        let overdraft = Semaphore::const_new(1);
        Self { bytes: Semaphore::const_new(bytes), largest_share: bytes / 2, overdraft, patience }
    }

    pub fn share(&self) -> Share<'_> {
        Share { budget: self, bytes: None, overdraft: None }
    }
}

/// Dropping it gives it back.
pub struct Share<'a> {
    budget: &'a Budget,
    bytes: Option<SemaphorePermit<'a>>,
    overdraft: Option<SemaphorePermit<'a>>,
}

impl<'a> Share<'a> {
    pub async fn raise_to(&mut self, bytes: usize) -> Result<()> {
        let (budget, lacking) = (self.budget, bytes.saturating_sub(self.held()));
        if lacking == 0 || self.overdraft.is_some() {
            return Ok(());
        }
        let fits = bytes <= budget.largest_share;
        tokio::select! {
            biased;
            Ok(more) = budget.bytes.acquire_many(lacking as u32), if fits => self.add(more),
            Ok(overdraft) = budget.overdraft.acquire() => self.overdraft = Some(overdraft),
            () = sleep(budget.patience) => return Err(overloaded()),
        }
        Ok(())
    }

    /// Gives back all that `bytes` do not need, the overdraft included.
    pub fn lower_to(&mut self, bytes: usize) {
        let held = self.held();
        if bytes <= held {
            drop(self.bytes.as_mut().and_then(|permit| permit.split(held - bytes)));
            self.overdraft = None;
        } else if self.overdraft.is_some()
            && bytes <= self.budget.largest_share
            && let Ok(more) = self.budget.bytes.try_acquire_many((bytes - held) as u32)
        {
            self.add(more);
            self.overdraft = None;
        }
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        self.overdraft.is_some()
    }

    fn held(&self) -> usize {
        self.bytes.as_ref().map_or(0, SemaphorePermit::num_permits)
    }

    fn add(&mut self, more: SemaphorePermit<'a>) {
        match &mut self.bytes {
            Some(permit) => permit.merge(more),
            None => self.bytes = Some(more),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::try_join_all;
    use halyard_model::Error;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(10);

    #[tokio::test(start_paused = true)]
    async fn holders_that_all_want_more_finish_within_the_budget_and_one_overdraft() {
        let (budget, used, peak) = (Budget::new(100, PATIENCE), Cell::new(0), Cell::new(0));
        let grow = async |_| {
            let mut share = budget.share();
            for step in 1..=8 {
                share.raise_to(10 * step).await?;
                used.set(used.get() + 10);
                peak.set(peak.get().max(used.get()));
                sleep(Duration::from_millis(1)).await;
            }
            used.set(used.get() - 80);
            Ok::<_, Error>(())
        };
        try_join_all((0..50).map(grow)).await.unwrap();
        assert_eq!(peak.get(), 100 + 80);
    }

    #[tokio::test(start_paused = true)]
    async fn whoever_waits_too_long_is_refused_and_what_is_not_needed_goes_to_the_next() {
        let budget = Budget::new(100, PATIENCE);
        let (mut first, mut second) = (budget.share(), budget.share());
        first.raise_to(1000).await.unwrap();
        second.raise_to(50).await.unwrap();
        assert!(matches!(second.raise_to(1000).await, Err(Error::Overloaded { .. })));
        first.lower_to(20);
        second.raise_to(1000).await.unwrap();
        budget.share().raise_to(30).await.unwrap();
        assert!(budget.share().raise_to(31).await.is_err());
    }
}
