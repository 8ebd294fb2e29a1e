//! What the current request has been charged, in bytes of memory.
//!
//! The tab goes with the task, so that no read can forget it. Without one these calls do nothing.

use std::{
    cell::{Cell, OnceCell, RefCell},
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use halyard_model::{Error, Result};
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    sync::Mutex,
    task::{block_in_place, yield_now},
};

use crate::{
    Party, Turns,
    admission::Admitted,
    deferring_tag,
    drawn::Drawn,
    must_stream, requeue,
    turns::{InLine, Turn},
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
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

tokio::task_local! {
    static TAB: Tab;
}

#[derive(Default)]
struct Tab {
    charged: Cell<usize>,
    /// The part of that which is only set aside.
    reserved: Cell<usize>,
    /// How many of its [reads](reading) are under way.
    reads: Cell<usize>,
    /// It was charged for something large that is no reply from a store.
    has_bulk: Cell<bool>,
    /// What it had been charged when this step began. `None` if the step may take long.
    light_from: Cell<Option<usize>>,
    /// Behind a lock, so that of a request's concurrent reads only one waits for the budget.
    share: OnceCell<Arc<Mutex<Drawn>>>,
    party: Cell<Option<Party>>,
    admitted: Cell<Option<Box<Admitted>>>,
    gives_way: Cell<bool>,
    may_stream: Cell<bool>,
    in_line: RefCell<Option<Box<InLine>>>,
}

impl Tab {
    /// Whether the next step may deal with all that the request holds. It does not while it only
    /// gathers small replies, which may take thousands of steps.
    fn is_heavy(&self) -> bool {
        let gathers = self.reads.get() > 0 && self.reserved.get() == 0 && !self.has_bulk.get();
        self.charged.get() >= HEAVY_BYTES && !gathers
    }

    /// Returns whether it is heavy.
    fn begin_step(&self) -> bool {
        let is_heavy = self.is_heavy();
        self.light_from.set((!is_heavy).then(|| self.charged.get()));
        is_heavy
    }
}

/// Runs `work` with a tab of its own. During a heavy step, other tasks move to another thread.
pub fn with_tab<F: Future>(mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
    let may_block = || Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
    let step = poll_fn(move |cx| {
        let _turn = ready!(poll_turn(cx));
        match TAB.with(Tab::begin_step) && may_block() {
            true => block_in_place(|| work.as_mut().poll(cx)),
            false => work.as_mut().poll(cx),
        }
    });
    TAB.scope(Tab::default(), step)
}

fn poll_turn(cx: &mut Context<'_>) -> Poll<Option<Turn>> {
    TAB.with(|tab| match &mut *tab.in_line.borrow_mut() {
        Some(in_line) => in_line.poll_turn(cx).map(Some),
        None => Poll::Ready(None),
    })
}

/// From now until it is [released](release), each step of the request waits for one of `turns`.
pub async fn take_turns(turns: &Turns) {
    let has_turn = |tab: &Tab| {
        tab.in_line.borrow_mut().get_or_insert_with(|| Box::new(InLine::new(turns))).has_begun
    };
    while !TAB.try_with(has_turn).unwrap_or(true) {
        requeue().await;
    }
}

pub fn is_taking_turns() -> bool {
    TAB.try_with(|tab| tab.in_line.borrow().is_some()).unwrap_or(false)
}

/// Runs `work` on the request's tab or, in a background task, on one that ends with it.
pub async fn on_a_tab<F: Future>(work: F) -> F::Output {
    let work = pin!(work);
    if has_tab() { work.await } else { with_tab(work).await }
}

pub fn has_tab() -> bool {
    TAB.try_with(|_| ()).is_ok()
}

/// What it takes to answer with this many stored bytes.
pub const fn memory_for(stored_bytes: usize) -> usize {
    COPIES * stored_bytes
}

pub fn charged() -> usize {
    TAB.try_with(|tab| tab.charged.get()).unwrap_or(0)
}

/// Charges for what has been taken already. The next [`charge`] waits for the budget to cover it.
pub fn note(bytes: usize) -> Result<()> {
    let taken = TAB.try_with(|tab| {
        tab.charged.update(|charged| charged + bytes);
        tab.charged.get().saturating_sub(tab.reserved.get())
    });
    if taken.unwrap_or(0) > memory_for(largest_answer()) { Err(too_large()) } else { Ok(()) }
}

/// Waits until the request may take `bytes` more. They stay on its tab even if this fails.
pub async fn charge(bytes: usize) -> Result<()> {
    if bytes > FREE_BYTES {
        _ = TAB.try_with(|tab| tab.has_bulk.set(true));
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
            _ = TAB.try_with(|tab| tab.reserved.update(|all| all.saturating_sub(self.0)));
            refund(self.0);
        }
    }
    _ = TAB.try_with(|tab| tab.reserved.update(|all| all + bytes));
    let _reserved = Reserved(bytes);
    cover(bytes).await?;
    work.await
}

/// Runs a read from a store, which must [`reserve`] before it asks for a large reply.
pub async fn reading<T>(read: impl Future<Output = Result<T>>) -> Result<T> {
    struct UnderWay;
    impl Drop for UnderWay {
        fn drop(&mut self) {
            _ = TAB.try_with(|tab| tab.reads.update(|reads| reads.saturating_sub(1)));
        }
    }
    _ = TAB.try_with(|tab| tab.reads.update(|reads| reads + 1));
    let (under_way, mut read) = (UnderWay, pin!(read));
    cover(0).await?;
    let reply = poll_fn(|cx| {
        // Many small replies that come together would make a long step too.
        let is_full = |tab: &Tab| {
            tab.light_from.get().is_some_and(|from| tab.charged.get() >= from + HEAVY_BYTES)
        };
        if TAB.try_with(is_full).unwrap_or(false) {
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
    if TAB.try_with(|tab| tab.is_heavy() && tab.light_from.get().is_some()).unwrap_or(false) {
        yield_now().await;
    }
}

async fn draw_on_budget() -> Result<()> {
    let open = || Arc::new(Mutex::new(Drawn::nothing()));
    let (share, party) = TAB.with(|tab| (tab.share.get_or_init(open).clone(), tab.party.get()));
    share.lock().await.raise_to(party, owed()).await?;
    end_step_if_too_light().await;
    Ok(())
}

fn owed() -> usize {
    charged().saturating_sub(FREE_BYTES)
}

pub fn refund(bytes: usize) {
    _ = TAB.try_with(|tab| {
        tab.charged.update(|charged| charged.saturating_sub(bytes));
        if let Some(mut share) = tab.share.get().and_then(|share| share.try_lock().ok()) {
            share.lower_to(owed());
        }
    });
}

/// Whose share of the budget the request draws on.
pub fn answer_for(party: Party) {
    _ = TAB.try_with(|tab| tab.party.set(Some(party)));
}

pub(crate) fn hold(admitted: Box<Admitted>) {
    _ = TAB.try_with(|tab| tab.admitted.set(Some(admitted)));
}

pub(crate) fn take_admitted() -> Option<Box<Admitted>> {
    TAB.try_with(|tab| tab.admitted.take()).ok()?
}

/// What was admitted here has been refused further on.
pub(crate) fn discount_pass() {
    with_admitted(Admitted::discount);
}

/// The request is about to wait for another server, or for a group that is down. That holds no
/// place at the gate, and is not taken for a queue. It still counts against its sender's share.
pub fn step_aside() {
    with_admitted(Admitted::step_aside);
}

fn with_admitted(change: fn(&mut Admitted)) {
    if let Some(mut admitted) = take_admitted() {
        change(&mut admitted);
        hold(admitted);
    }
}

/// Until it leaves the gate, the request's reads wait at the stores for those of writes and deliveries.
pub fn give_way() {
    _ = TAB.try_with(|tab| tab.gives_way.set(true));
}

pub fn gives_way() -> bool {
    TAB.try_with(|tab| tab.gives_way.get()).unwrap_or(false)
}

/// The work that was [admitted](crate::admit) is done, though its answer may be unsent.
pub fn leave_gate() {
    _ = TAB.try_with(|tab| tab.gives_way.set(false));
    if let Some(admitted) = take_admitted() {
        admitted.end(charged());
    }
}

/// The request holds nothing any more.
pub fn release() {
    leave_gate();
    _ = TAB.try_with(|tab| (tab.in_line.take(), tab.has_bulk.take(), tab.may_stream.take()));
    refund(usize::MAX);
}

/// Until the request is [released](release), it is stopped with [`must_stream`] once it is large.
pub fn may_stream(may: bool) {
    _ = TAB.try_with(|tab| tab.may_stream.set(may && deferring_tag().is_none()));
}

/// In stored bytes.
pub fn largest_answer() -> usize {
    let bytes = if could_stream() { LARGEST_UNSTREAMED_BYTES } else { LARGEST_ANSWER_BYTES };
    fail::fail_point!("answers.smaller", |_| bytes / 512);
    fail::fail_point!("answers.streamed", could_stream(), |_| 0);
    bytes
}

fn could_stream() -> bool {
    TAB.try_with(|tab| tab.may_stream.get()).unwrap_or(false)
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

    fn step_is_heavy() -> bool {
        TAB.with(|tab| tab.light_from.get().is_none())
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

    #[tokio::test]
    async fn a_read_gives_way_but_not_a_write_or_the_next_request_on_its_connection() {
        use crate::{Access, Claim, admit};
        let claim = Claim { party: Party::named("ann"), work: 1, gives_way: false };
        on_a_tab(async {
            admit(claim, Access::Read).await.unwrap();
            assert!(gives_way());
            release();
            admit(claim, Access::Write).await.unwrap();
            assert!(!gives_way());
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
