//! What the current request has been charged, in bytes of memory.
//!
//! The tab is part of the task's [context](crate::context). Without one these calls do nothing.

use std::{
    cell::{Cell, OnceCell},
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use halyard_model::{Error, Result};
use tokio::{
    sync::{Mutex, Semaphore},
    task::yield_now,
};

use crate::{
    context::{CONTEXT, stop_taking_turns},
    deferring_tag,
    drawn::Drawn,
    must_stream, requeue,
    sharing::wait_apart,
};

/// As stored. Building it takes half of a node with 4 GiB.
const LARGEST_ANSWER_BYTES: usize = 512 << 20;
/// The same, for one that could be streamed instead.
const LARGEST_UNSTREAMED_BYTES: usize = 128 << 20;
/// As received, as decoded, as rendered and as sent.
const COPIES: usize = 4;
const FREE_BYTES: usize = 1 << 20;
/// A step that deals with this much may keep its thread for long.
const HEAVY_BYTES: usize = 8 << 20;
/// Of one request's large queries, so many bytes are under way at once. A larger one goes alone.
const ASKED_AT_ONCE_BYTES: usize = 4 << 20;
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Tab {
    /// A background task has one that is not.
    is_open: bool,
    charged: Cell<usize>,
    /// The part of that which is only set aside.
    reserved: Cell<usize>,
    /// How many of its [reads](reading) are under way.
    reads: Cell<u32>,
    /// It was charged for something large that is no reply from a store.
    has_bulk: Cell<bool>,
    /// What it had been charged when this step began. `None` if the step may take long.
    light_from: Cell<Option<usize>>,
    /// Behind a lock, so that of a request's concurrent reads only one waits for the budget.
    share: OnceCell<Arc<Mutex<Drawn>>>,
    is_behind_own_answers: Cell<bool>,
    may_stream: Cell<bool>,
    asking: OnceCell<Arc<Semaphore>>,
}

impl Tab {
    pub fn open() -> Self {
        Self { is_open: true, ..Self::default() }
    }

    /// Whether the next step may deal with all that the request holds. It does not while it only
    /// gathers small replies, which may take thousands of steps.
    fn is_heavy(&self) -> bool {
        let gathers = self.reads.get() > 0 && self.reserved.get() == 0 && !self.has_bulk.get();
        self.charged.get() >= HEAVY_BYTES && !gathers
    }

    /// Returns whether it is heavy.
    pub fn begin_step(&self) -> bool {
        let is_heavy = self.is_heavy();
        self.light_from.set((!is_heavy).then(|| self.charged.get()));
        is_heavy
    }
}

fn with_open<T>(change: impl FnOnce(&Tab) -> T) -> Option<T> {
    CONTEXT.try_with(|context| context.tab.is_open.then(|| change(&context.tab))).ok()?
}

pub fn has_tab() -> bool {
    with_open(|_| ()).is_some()
}

/// What it takes to answer with this many stored bytes.
pub const fn memory_for(stored_bytes: usize) -> usize {
    COPIES * stored_bytes
}

pub fn charged() -> usize {
    with_open(|tab| tab.charged.get()).unwrap_or(0)
}

/// Charges for what has been taken already. The next [`charge`] waits for the budget to cover it.
pub fn note(bytes: usize) -> Result<()> {
    let taken = with_open(|tab| {
        tab.charged.update(|charged| charged + bytes);
        tab.charged.get().saturating_sub(tab.reserved.get())
    });
    if taken.unwrap_or(0) > memory_for(largest_answer()) { Err(too_large()) } else { Ok(()) }
}

/// Waits until the request may take `bytes` more. They stay on its tab even if this fails.
pub async fn charge(bytes: usize) -> Result<()> {
    if bytes > FREE_BYTES {
        with_open(|tab| tab.has_bulk.set(true));
    }
    cover(bytes).await
}

async fn cover(bytes: usize) -> Result<()> {
    note(bytes)?;
    if charged() <= FREE_BYTES { Ok(()) } else { Box::pin(draw_on_budget()).await }
}

/// Sets `bytes` aside while `work` runs. What that turns out to take, it must [`note`].
pub async fn reserve<T>(bytes: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
    struct Reserved(usize);
    impl Drop for Reserved {
        fn drop(&mut self) {
            with_open(|tab| tab.reserved.update(|all| all.saturating_sub(self.0)));
            refund(self.0);
        }
    }
    with_open(|tab| tab.reserved.update(|all| all + bytes));
    let _reserved = Reserved(bytes);
    cover(bytes).await?;
    work.await
}

/// Runs a read whose query is large, and takes `bytes` as it is sent. A request may put the same list to
/// every partition, so only a few of those are under way at once, here and at the stores.
pub async fn asking<T>(bytes: usize, read: impl Future<Output = Result<T>>) -> Result<T> {
    let open = || Arc::new(Semaphore::new(ASKED_AT_ONCE_BYTES));
    let Some(room) = with_open(|tab| tab.asking.get_or_init(open).clone()) else {
        return read.await;
    };
    // Measuring each query takes a while.
    requeue().await;
    let _room = room.acquire_many(bytes.min(ASKED_AT_ONCE_BYTES) as u32).await;
    reserve(memory_for(bytes), read).await
}

/// Runs a read from a store, which must [`reserve`] before it asks for a large reply.
pub async fn reading<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    struct UnderWay;
    impl Drop for UnderWay {
        fn drop(&mut self) {
            with_open(|tab| tab.reads.update(|reads| reads.saturating_sub(1)));
        }
    }
    with_open(|tab| tab.reads.update(|reads| reads + 1));
    let (under_way, mut read) = (UnderWay, pin!(read));
    cover(0).await?;
    let reply = poll_fn(|cx| {
        // Many small replies that come together would make a long step too.
        let is_full = |tab: &Tab| {
            tab.light_from.get().is_some_and(|from| tab.charged.get() >= from + HEAVY_BYTES)
        };
        if with_open(is_full).unwrap_or(false) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        read.as_mut().poll(cx)
    });
    let reply = reply.await;
    drop(under_way);
    end_step_if_too_light().await;
    reply
}

/// So that what follows begins as a heavy step, if it may be one.
async fn end_step_if_too_light() {
    if with_open(|tab| tab.is_heavy() && tab.light_from.get().is_some()).unwrap_or(false) {
        yield_now().await;
    }
}

async fn draw_on_budget() -> Result<()> {
    let (share, principal) = CONTEXT.with(|context| {
        let open = || Arc::new(Mutex::new(Drawn::nothing(context.resources)));
        (context.tab.share.get_or_init(open).clone(), context.principal.get())
    });
    wait_apart(async { share.lock().await.raise_to(principal, owed()).await }).await?;
    end_step_if_too_light().await;
    Ok(())
}

/// While this is kept, the request waits only for its principal's other answers.
pub(crate) struct BehindOwnAnswers(());

impl BehindOwnAnswers {
    pub fn note() -> Self {
        with_open(|tab| tab.is_behind_own_answers.set(true));
        Self(())
    }
}

impl Drop for BehindOwnAnswers {
    fn drop(&mut self) {
        with_open(|tab| tab.is_behind_own_answers.set(false));
    }
}

pub(crate) fn is_behind_own_answers() -> bool {
    with_open(|tab| tab.is_behind_own_answers.get()).unwrap_or(false)
}

fn owed() -> usize {
    charged().saturating_sub(FREE_BYTES)
}

pub fn refund(bytes: usize) {
    with_open(|tab| {
        tab.charged.update(|charged| charged.saturating_sub(bytes));
        if let Some(mut share) = tab.share.get().and_then(|share| share.try_lock().ok()) {
            share.lower_to(owed());
        }
    });
}

/// Nothing is left of what the request has read or rendered.
pub fn clear_tab() {
    stop_taking_turns();
    with_open(|tab| (tab.has_bulk.take(), tab.may_stream.take()));
    refund(usize::MAX);
}

/// Until the tab is [cleared](clear_tab), it is stopped with [`must_stream`] once it is large.
pub fn may_stream(may: bool) {
    with_open(|tab| tab.may_stream.set(may && deferring_tag().is_none()));
}

/// In stored bytes.
pub fn largest_answer() -> usize {
    let bytes = if could_stream() { LARGEST_UNSTREAMED_BYTES } else { LARGEST_ANSWER_BYTES };
    fail::fail_point!("answers.smaller", |_| bytes / 512);
    fail::fail_point!("answers.streamed", could_stream(), |_| 0);
    bytes
}

fn could_stream() -> bool {
    with_open(|tab| tab.may_stream.get()).unwrap_or(false)
}

pub fn too_large() -> Error {
    if could_stream() {
        return must_stream();
    }
    let most = LARGEST_ANSWER_BYTES >> 20;
    Error::too_large(format!("The answer would be over {most} MiB; ask for less at once"))
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};
    use tokio::time::sleep;

    use super::*;
    use crate::{Resources, release};

    async fn on_a_tab<F: Future>(work: F) -> F::Output {
        Resources::default().on_a_tab(work).await
    }

    fn step_is_heavy() -> bool {
        with_open(|tab| tab.light_from.get().is_none()).unwrap()
    }

    /// Counts the heavy steps of `work`, and the most that a light one took.
    async fn steps_of(work: impl Future<Output = ()>) -> (usize, usize) {
        let (mut work, mut heavy, mut most) = (pin!(work), 0, 0);
        on_a_tab(poll_fn(|cx| {
            let (before, step) = (charged(), work.as_mut().poll(cx));
            match step_is_heavy() {
                true => heavy += 1,
                false => most = most.max(charged().saturating_sub(before)),
            }
            step
        }))
        .await;
        (heavy, most)
    }

    async fn read(ms: u64, bytes: usize) {
        let reply = async {
            sleep(Duration::from_millis(ms)).await;
            note(bytes)
        };
        reading(reply).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_of_many_small_reads_leaves_the_runtime_only_to_render() {
        let answer = async {
            let reads = stream::iter(0..10_000).map(|nth| read(1 + nth % 50, 4 << 10));
            reads.buffered(64).collect::<()>().await;
            assert!(step_is_heavy(), "it would render here");
        };
        assert_eq!(steps_of(answer).await.0, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn small_replies_that_come_together_are_spread_over_steps() {
        let reads = stream::iter(0..100).map(|_| read(1, FREE_BYTES)).buffered(100);
        assert_eq!(steps_of(reads.collect()).await.1, HEAVY_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn what_is_large_by_itself_is_heavy_also_beside_small_reads() {
        let large = async {
            let reply = async {
                sleep(Duration::from_millis(5)).await;
                assert!(step_is_heavy(), "it would decode here");
                note(HEAVY_BYTES)
            };
            reading(reserve(2 * HEAVY_BYTES, reply)).await.unwrap();
            read(5, 1).await;
            assert!(!step_is_heavy());
            charge(HEAVY_BYTES).await.unwrap();
            assert!(step_is_heavy(), "it would parse another server's answer here");
        };
        on_a_tab(async { tokio::join!(read(100, 1), large) }).await;
    }

    #[tokio::test(start_paused = true)]
    async fn large_queries_are_charged_and_go_a_few_at_a_time() {
        let ask = |_| {
            asking(FREE_BYTES, async {
                sleep(Duration::from_millis(1)).await;
                Ok(charged())
            })
        };
        let charges = on_a_tab(futures::future::try_join_all((0..128).map(ask))).await.unwrap();
        assert_eq!(charges.into_iter().max(), Some(memory_for(ASKED_AT_ONCE_BYTES)));
    }

    #[tokio::test]
    async fn a_request_keeps_its_class_when_it_tries_again_but_the_next_one_does_not() {
        use crate::{Claim, Class, Principal, admit, class};
        let claim = Claim { principal: Principal::named("ann"), class: Class::Read, work: 1 };
        on_a_tab(async {
            admit(claim).await.unwrap();
            clear_tab();
            assert_eq!(class(), Class::Read);
            release();
            assert_eq!(class(), Class::Delivery);
        })
        .await;
    }

    #[tokio::test]
    async fn only_what_is_taken_counts_towards_the_largest_answer() {
        let most = memory_for(LARGEST_ANSWER_BYTES);
        on_a_tab(async {
            assert_eq!(reserve(2 * most, async { note(most) }).await, Ok(()));
            assert_eq!(charged(), most);
            assert_eq!(charge(1).await, Err(too_large()));
            release();
            assert_eq!(charge(1).await, Ok(()));
        })
        .await;
        assert_eq!(charged(), 0);
    }
}
