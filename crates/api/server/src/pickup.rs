//! Has a busy worker pick up its clients' requests at set moments, and sleep through their arrival.
//!
//! Requests come one by one. Waking for each costs more than reading it, and finds the processor's
//! caches cold. Nor does it gain anything while the cluster has beats: a poll or a stamped write waits
//! for the next ask, and a message for its partition's next entry, and both leave on the beat.
//!
//! So between two requests, a busy worker's sockets are in a set of their own, which wakes no thread.
//! It is asked shortly before each beat. A socket leaves the set whenever it must wait in the middle of
//! a request or a response, so that bulk moves at full speed.
//!
//! Where the stores are far, messages would often miss their beat that way, so there are no pickups.
//!
//! # Invariants
//!
//! - A request waits here for one period at most, and not at all once the worker or the cluster is quiet.
//! - Only cost depends on this. Whoever must know that a client is still there asks the kernel.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures::task::AtomicWaker;
use mio::{Events, Registry, Token, unix::SourceFd};
use parking_lot::Mutex;
use tokio::{
    io::{Interest, unix::AsyncFd},
    time::{Instant, sleep, sleep_until},
};

/// How long before a beat requests are picked up. The last leaves a message the time to reach its
/// partition and be decided. The first is for a store that is far, or a worker with much to read.
const LEADS: [Duration; 2] = [Duration::from_millis(6), Duration::from_millis(2)];
const EVENTS_AT_ONCE: usize = 1024;

pub struct Pickup {
    set: Mutex<(mio::Poll, Events)>,
    registry: Registry,
    /// By file descriptor. An event for a socket that has been closed costs its successor one read.
    flags: Mutex<Vec<Arc<Flags>>>,
}

#[derive(Default)]
struct Flags {
    is_readable: AtomicBool,
    /// No further event will come, so it stays readable.
    has_ended: AtomicBool,
    reader: AtomicWaker,
}

/// A socket's place in the set. It must be dropped before the socket is closed.
pub struct Place {
    pickup: Arc<Pickup>,
    flags: Arc<Flags>,
    socket: RawFd,
}

/// The first pickup after `now`, given the next beat.
pub fn next_pickup(now: Instant, beat: Instant, period: Duration) -> Option<Instant> {
    let before = |beat| LEADS.iter().filter(move |it| **it * 2 <= period).map(move |it| beat - *it);
    [beat, beat + period].into_iter().flat_map(before).find(|due| *due > now)
}

impl Pickup {
    pub fn new() -> io::Result<Arc<Self>> {
        let set = mio::Poll::new()?;
        let (registry, flags) = (set.registry().try_clone()?, Mutex::default());
        let set = Mutex::new((set, Events::with_capacity(EVENTS_AT_ONCE)));
        Ok(Arc::new(Self { set, registry, flags }))
    }

    pub fn add(self: &Arc<Self>, socket: RawFd) -> io::Result<Place> {
        let (nth, mut all) = (socket as usize, self.flags.lock());
        if all.len() <= nth {
            all.resize_with(nth + 1, Arc::default);
        }
        let flags = all[nth].clone();
        flags.is_readable.store(false, SeqCst);
        flags.has_ended.store(false, SeqCst);
        drop(all);
        self.registry.register(&mut SourceFd(&socket), Token(nth), mio::Interest::READABLE)?;
        Ok(Place { pickup: self.clone(), flags, socket })
    }

    /// Never ends. `next` gives the next pickup, or `None` while requests are to be read as they come.
    pub async fn run(&self, next: impl Fn() -> Option<Instant>) {
        // Kept while the worker is quiet, since the kernel visits every socket whenever this is made.
        let mut watched = None;
        loop {
            match next() {
                Some(due) => {
                    watched = None;
                    sleep_until(due).await;
                }
                None if self.until_readable(&mut watched).await.is_err() => sleep(LEADS[0]).await,
                None => {}
            }
            self.wake_readers();
        }
    }

    async fn until_readable(&self, watched: &mut Option<AsyncFd<RawFd>>) -> io::Result<()> {
        let set = match watched {
            Some(set) => set,
            // SAFETY: `self` keeps the set open for longer than `run` keeps this.
            #[expect(unsafe_code, reason = "the runtime may watch the set only meanwhile")]
            None => watched.insert(unsafe {
                AsyncFd::register_with_interest(self.registry.as_raw_fd(), Interest::READABLE)
            }?),
        };
        set.readable().await.map(|mut readiness| readiness.clear_ready())
    }

    pub fn wake_readers(&self) {
        let (set, events) = &mut *self.set.lock();
        // If a signal interrupts this, the events stay for the next call.
        while set.poll(events, Some(Duration::ZERO)).is_ok() {
            let all = self.flags.lock();
            for event in &*events {
                let flags = &all[event.token().0];
                if event.is_read_closed() || event.is_error() {
                    flags.has_ended.store(true, SeqCst);
                }
                flags.is_readable.store(true, SeqCst);
                flags.reader.wake();
            }
            if events.iter().count() < EVENTS_AT_ONCE {
                return;
            }
        }
    }
}

impl Place {
    pub fn prefetch(&self) {
        halyard_worker::prefetch::<Flags>(&self.flags);
    }

    /// Calls `read` once there may be something to read. It returns whether it may have left some.
    pub fn poll_read(
        &self,
        cx: &mut Context<'_>,
        mut read: impl FnMut() -> io::Result<bool>,
    ) -> Poll<io::Result<()>> {
        let Flags { is_readable, has_ended, reader } = &*self.flags;
        reader.register(cx.waker());
        while is_readable.load(SeqCst) {
            is_readable.store(false, SeqCst);
            match read() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Ok(false) if !has_ended.load(SeqCst) => return Poll::Ready(Ok(())),
                read => {
                    is_readable.store(true, SeqCst);
                    return Poll::Ready(read.map(drop));
                }
            }
        }
        Poll::Pending
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        _ = self.pickup.registry.deregister(&mut SourceFd(&self.socket));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pickups_come_shortly_before_each_beat() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let first_four = |period: u64| {
            let next = |now: &u64| {
                let beat = start + ms((now + 1).next_multiple_of(period));
                Some((next_pickup(start + ms(*now), beat, ms(period))? - start).as_millis() as u64)
            };
            Vec::from_iter(std::iter::successors(next(&0), next).take(4))
        };
        assert_eq!([20, 8, 2].map(first_four), [&[14, 18, 34, 38][..], &[6, 14, 22, 30], &[]]);
    }
}
