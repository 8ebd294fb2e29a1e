//! What one request holds of the budget for answers. No party can hold all of that.

use std::sync::Arc;

use halyard_model::Result;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{Budget, Party, Share, overloaded, party::Present, tab::PATIENCE};

const HUGE_BYTES: usize = 32 << 20;

static ANSWERS: Budget = Budget::new(512 << 20, PATIENCE);

pub struct Drawn {
    share: Share<'static>,
    large: Option<OwnedSemaphorePermit>,
    huge: Option<OwnedSemaphorePermit>,
    party: Option<Present>,
}

impl Drawn {
    pub fn nothing() -> Self {
        Self { share: ANSWERS.share(), large: None, huge: None, party: None }
    }

    pub async fn raise_to(&mut self, party: Option<Party>, bytes: usize) -> Result<()> {
        // Whoever has the overdraft must not wait for anyone, because they may be waiting for it.
        if let Some(party) = party.filter(|_| !self.share.is_overdrawn()) {
            let allotment = self.party.get_or_insert_with(|| Present::new(party)).allotment();
            take(&mut self.large, &allotment.large_answers).await?;
            if bytes > HUGE_BYTES {
                take(&mut self.huge, &allotment.huge_answer).await?;
            }
        }
        self.share.raise_to(bytes).await
    }

    pub fn lower_to(&mut self, bytes: usize) {
        self.share.lower_to(bytes);
        self.huge.take_if(|_| bytes <= HUGE_BYTES);
        if bytes == 0 {
            (self.large, self.party) = (None, None);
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
