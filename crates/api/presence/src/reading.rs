//! The reads that presence needs of the stores, apart from rooms' members.
//!
//! They go in batches, a line for each partition, and a partition that is down is not asked. So it holds up only
//! those who need it. A read that fails is made again.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use halyard_model::{Error, Result};
use halyard_presence::{Circle, Doubt, Local, TICK};
use parking_lot::Mutex;
use ruma::UserId;
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep, timeout},
};

use crate::Keeper;

/// Of each kind.
const READS_AT_ONCE: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(2);
/// A first sync may be waiting for them.
const MESSAGES_SOUGHT_EVERY: Duration = Duration::from_millis(50);
const MESSAGE_RETRIED_AFTER: Duration = Duration::from_secs(1);

/// What `take` gives. Whenever that is nothing, it is asked again after a pause.
fn taken<T>(pause: Duration, take: impl Fn() -> Vec<T>) -> impl futures::Stream<Item = T> {
    let batches = stream::repeat(()).map(move |()| take()).then(move |batch| async move {
        if batch.is_empty() {
            sleep(pause).await;
        }
        stream::iter(batch)
    });
    batches.flatten()
}

impl Keeper {
    async fn read_circle(&self, user: &UserId) -> Option<Circle> {
        timeout(PATIENCE, self.circle(user)).await.ok()?.ok()
    }

    /// Each user is in `unread` once at most.
    pub(crate) async fn review_after_reading(&self, mut unread: UnboundedReceiver<Arc<Local>>) {
        let review = |local: Arc<Local>| async move {
            self.review(&local, self.read_circle(&local.user).await.as_ref());
        };
        stream::poll_fn(|cx| unread.poll_recv(cx)).for_each_concurrent(READS_AT_ONCE, review).await;
    }

    pub(crate) async fn take_received(&self) {
        let presence = &self.presence;
        let next =
            || Vec::from_iter(presence.is_ready().then(|| presence.next_received()).flatten());
        let taking = taken(TICK, next).for_each_concurrent(READS_AT_ONCE, |received| async move {
            let circle = self.read_circle(&received.user).await;
            presence.take_received(received, circle.is_some_and(|it| !it.rooms.is_empty()));
        });
        taking.await;
    }

    pub(crate) async fn read_messages(&self) {
        let (presence, failed) = (&self.presence, &Mutex::new(VecDeque::<(Instant, Doubt)>::new()));
        let next = || {
            let is_due = |(at, _): &mut (Instant, _)| at.elapsed() >= MESSAGE_RETRIED_AFTER;
            let due = std::iter::from_fn(|| failed.lock().pop_front_if(is_due));
            due.for_each(|(_, doubt)| presence.doubt_again(doubt));
            presence.next_doubts(READS_AT_ONCE / 4)
        };
        let read = |doubt| async move {
            if self.read_message(&doubt).await.is_err() {
                presence.miss_message(&doubt);
                failed.lock().push_back((Instant::now(), doubt));
            }
        };
        taken(MESSAGES_SOUGHT_EVERY, next).for_each_concurrent(READS_AT_ONCE, read).await;
    }

    pub(crate) async fn read_message(&self, doubt: &Doubt) -> Result<()> {
        let log = self.ctx.feed.current();
        let row = timeout(PATIENCE, self.ctx.worker.status_message(&log, &doubt.member.user)).await;
        let row = row.map_err(|_| Error::unavailable("the account's partition is slow"))??;
        // The store may be ahead of this worker, which must first know who had left when the message was written.
        if matches!(row, Some(Some(_))) {
            self.ctx.worker.pass_fence().await?;
        }
        self.presence.learn_message(doubt, row.as_ref().map(Option::as_deref));
        Ok(())
    }
}
