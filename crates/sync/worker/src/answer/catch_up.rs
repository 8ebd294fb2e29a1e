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

use halyard_answer::sliding::is_listed;
use halyard_budget::{self as budget, Principal};
use halyard_model::{Error, PartitionId, Position};
use tokio::time::{Instant, timeout};

use super::{attempt::Outcome, poll::Poll};
use crate::{
    Backend,
    cache::{
        account::NamedFilter,
        catch_ups::{Kind, Reader},
        memberships::OwnRoom,
        user::{Halt, User},
    },
    load::{PATIENCE, pause_after_failure},
    shared::CATCHING_UP,
};

/// A huge account goes on without keeping others out. Its reads still take turns with theirs, for each partition.
const LONGEST_WITH_PLACES: Duration = Duration::from_secs(1);
/// What a device that has been away claims of the gate.
const WORK: u32 = 2;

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
            let outcome = self.work_out_in_turn(user, quiet_upto).await;
            budget::answer_for(Principal::named(user.id.as_str()));
            match outcome {
                Err(Halt::Failed(error)) if may_pass(&error) => pause_after_failure().await,
                outcome => return outcome,
            }
        }
    }

    pub fn is_handover(&self) -> bool {
        let lately = Position(self.shared.lately.load(Relaxed));
        matches!(&self.token, Ok(Some(token)) if token.position > lately)
    }

    /// The position up to which the device holds its rooms. A token of lost history has none.
    fn held_upto(&self) -> Option<Position> {
        let token = self.token.as_ref().ok()?.as_ref().filter(|_| !self.params.full_state)?;
        self.shared.published.now().vouches_for(token.era, token.position).then_some(token.position)
    }

    fn kind(&self) -> Kind {
        match self.held_upto() {
            _ if self.is_handover() => Kind::Handover,
            Some(_) => Kind::Return,
            None => Kind::Whole,
        }
    }

    /// Those that the answer will probably read.
    async fn needed_partitions(&self, user: &User) -> Result<Vec<PartitionId>, Halt> {
        let (log, since) = (self.shared.published.now().clone(), self.held_upto());
        let reads_rooms = since.is_some() || self.sliding.is_none_or(|it| it.request.wants_rooms());
        let rooms = user.with_rooms(log.position, |all| {
            let changed = all.among_changed(since.unwrap_or_default(), [].into_iter());
            let (mut needed, mut left) = (Vec::new(), Vec::new());
            for OwnRoom { standing, .. } in changed.filter(|_| reads_rooms) {
                let partition = log.map.partition_of(standing.room.as_str());
                if since.is_some() || is_listed(standing.memberships.last().and_then(|it| it.value))
                {
                    needed.push(partition);
                } else if standing.forgotten.is_none() && self.shared.backend.is_down(partition) {
                    left.push(partition);
                }
            }
            (needed, left)
        });
        let (mut needed, left) = rooms.await?;
        if !left.is_empty() && self.sliding.is_none() {
            let named = NamedFilter::get(self.shared, &log, user, self.params.filter());
            if Box::pin(named).await?.filter.wants_left_rooms {
                needed.extend(left);
            }
        }
        needed.push(log.map.partition_of(user.id.as_str()));
        needed.sort_unstable();
        needed.dedup();
        Ok(needed)
    }

    async fn work_out_in_turn(&self, user: &User, quiet_upto: Position) -> Result<Outcome, Halt> {
        let (catch_ups, kind) = (&self.shared.catch_ups, self.kind());
        let (principal, needed) =
            (Principal::named(user.id.as_str()), self.needed_partitions(user).await?);
        let down = || needed.iter().copied().find(|id| self.shared.backend.is_down(*id));
        // An attempt that has failed keeps nothing while the next one waits.
        budget::clear_tab();
        let ((own, shared), was_down) = loop {
            let was_down = down();
            let places = catch_ups.take(kind, principal, was_down).await;
            if down() == was_down {
                break (places, was_down);
            }
        };
        // What it reads elsewhere stays in memory while it waits, so they share one user's part of that too.
        budget::answer_for(was_down.map_or(principal, Principal::named));
        if kind != Kind::Handover {
            budget::wait_for_turn(budget::Class::Read, WORK).await;
        }
        let (reader, mut shared) =
            (Reader { user: principal, reading: catch_ups.reading_of(kind) }, Some(shared));
        let mut working = pin!(CATCHING_UP.scope(reader, self.work_out(user, quiet_upto)));
        let with_places = poll_fn(|cx| {
            let step = working.as_mut().poll(cx);
            // It waits in a line that its user or its room makes. Others must not wait for it there.
            shared.take_if(|_| {
                Principal::waits_for_own_answers()
                    || (kind == Kind::Handover && budget::is_taking_turns())
            });
            step
        });
        if let Ok(outcome) = timeout(LONGEST_WITH_PLACES, with_places).await {
            return outcome;
        }
        drop((own, shared));
        working.await
    }
}
