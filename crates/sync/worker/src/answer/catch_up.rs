//! The first answer to a device whose token is older than this worker's knowledge of its user.
//!
//! After a restart that is every device at once. Their reads go in batches, one at a time to each partition,
//! so they wait here, and not in the stores' queues in front of devices that are already up to date.
//! First syncs read much more, and so only a few are made at a time.
//! A device that another worker has just answered is still owed promptness, and waits for none of them.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use halyard_budget as budget;
use halyard_cluster::read_batches::ReadBatch;
use halyard_model::{Error, Position};
use tokio::time::{Instant, timeout};

use super::{attempt::Outcome, poll::Poll};
use crate::{
    Backend,
    cache::user::{Halt, User},
    load::{PATIENCE, pause_after_failure},
    shared::{CATCH_UPS_AT_ONCE, CATCHING_UP, Reading},
};

/// A huge account, or one that needs a dead partition, goes on without keeping others out. Its
/// reads still alternate with theirs, for each partition.
const LONGEST_WITH_PERMIT: Duration = Duration::from_secs(1);
/// What a device that has been away claims of the gate.
const WORK: u32 = 2;
/// What each read takes, unless its device began alone and gives way at the stores.
const PERMITS_FOR_A_READ: u32 = 8;

impl<B: Backend> Poll<'_, B> {
    pub fn must_catch_up(&self, user: &User, quiet_upto: Position) -> bool {
        let Ok(Some(token)) = &self.token else { return true };
        user.loaded_at().is_none_or(|loaded| token.position.max(quiet_upto) < loaded)
    }

    pub async fn catch_up(&self, user: &Arc<User>, quiet_upto: Position) -> Result<Outcome, Halt> {
        let (shared, fenced) = (self.shared, self.shared.published.now().clone());
        let upto = fenced.position;
        user.with_account(upto, |it| self.check_in(it, &fenced, quiet_upto).map(drop)).await??;
        user.note_arrival(self.is_handover());
        shared.follow_rooms(user);
        // An answer from before the load would leave the device's next poll to the store as well.
        let followed = user.with_rooms(upto, |rooms| rooms.followed_upto).await?;
        let known_from = followed.max(user.loaded_at().unwrap_or_default());
        shared.published.reach(fenced.epoch, known_from).await?;

        let began = Instant::now();
        let may_pass = |error: &Error| {
            !error.is_refusal() && !shared.backend.is_stalled() && began.elapsed() < PATIENCE
        };
        loop {
            match self.work_out_with_permit(user, quiet_upto).await {
                Err(Halt::Failed(error)) if may_pass(&error) => pause_after_failure().await,
                outcome => return outcome,
            }
        }
    }

    pub fn is_handover(&self) -> bool {
        let lately = Position(self.shared.lately.load(Relaxed));
        matches!(&self.token, Ok(Some(token)) if token.position > lately)
    }

    /// A token of lost history makes the answer as large as a first one.
    fn may_read_in_batches(&self) -> bool {
        let log = self.shared.published.now();
        matches!(&self.token, Ok(Some(token)) if log.vouches_for(token.era, token.position))
            && !self.params.full_state
            && log.map.format() >= ReadBatch::SINCE
    }

    async fn work_out_with_permit(
        &self,
        user: &User,
        quiet_upto: Position,
    ) -> Result<Outcome, Halt> {
        let is_handover = self.is_handover();
        let is_batched = !is_handover && self.may_read_in_batches();
        let permits = match (is_handover, is_batched) {
            (true, _) => &self.shared.handovers,
            (_, true) => &self.shared.returns,
            _ => &self.shared.catch_ups,
        };
        let mut permit = Some(permits.acquire().await.map_err(Error::unavailable)?);
        if !is_handover {
            budget::wait_for_turn(budget::Class::Read, WORK).await;
        }
        let is_alone =
            !is_handover && self.shared.catch_ups.available_permits() == CATCH_UPS_AT_ONCE - 1;
        let reading = match is_batched {
            true => Reading::InBatches,
            false => Reading::OneByOne(if is_alone { 1 } else { PERMITS_FOR_A_READ }),
        };
        let mut working = pin!(CATCHING_UP.scope(reading, self.work_out(user, quiet_upto)));
        let with_permit = poll_fn(|cx| {
            let step = working.as_mut().poll(cx);
            // It waits in that line now. Devices of other rooms must not wait for it there.
            permit.take_if(|_| is_handover && budget::is_taking_turns());
            step
        });
        if let Ok(outcome) = timeout(LONGEST_WITH_PERMIT, with_permit).await {
            return outcome;
        }
        drop(permit);
        working.await
    }
}
