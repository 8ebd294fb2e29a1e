//! The roll call, by which a run outlives a machine that is starved, and any but the first's that vanishes.
//!
//! Each slice tells the first, four times a second, up to which moment of the schedule all its writes
//! are acknowledged, and how its wards among the workers are. It learns which workers are down, and which
//! slices are *absent*: silent or late within the last few seconds. No request passes through one of
//! those, and the next slice checks its wards. A ward's fall goes round at once, since each real balancer
//! checks every worker itself, and waits for nobody's word.
//!
//! A slice that stays silent while the others wait for it is *lost*: its later messages are owed to
//! nobody. If it comes back, it is told so and ends. If it had said that it has failed, the run still fails.

mod register;

use std::{
    collections::BTreeSet,
    net::UdpSocket,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use self::register::{Answer, Call, Register};
use crate::{Homeserver, clock::Micros, report::Counter, workload::Slice};

const INTERVAL: Duration = Duration::from_millis(250);
/// With no answer to a new call for this long, a slice doubts its own network.
const OVERDUE: Duration = Duration::from_millis(400);
/// In place of a call's number, for a call or an answer that only brings news of workers.
const OUT_OF_TURN: u64 = 0;
/// Packets of such news in an interval, after which a fall waits for the answers in turn. When all workers
/// die at once, a packet for each worker and slice would fill a small machine for half a minute.
const MOST_OUT_OF_TURN: usize = 400;
const CALLS_UNTIL_THE_FIRST_IS_ABSENT: u64 = 3;
const LOST_EXIT_CODE: i32 = 3;
const LARGEST_PACKET_BYTES: usize = 1 << 16;
const NAMED_IN_A_LINE: usize = 12;

/// The writes of one slice that may not have been made.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Shortfall {
    pub slice: usize,
    /// Their times, since the start of the run.
    pub unacked: Range<Micros>,
    /// The forked rooms that it has stopped playing.
    pub forked: Vec<usize>,
}

#[derive(Default)]
struct Peer {
    is_absent: AtomicBool,
    leaves: Mutex<CancellationToken>,
}

#[derive(Default)]
struct Writes {
    /// Their times, and their places in the schedule.
    unacked: BTreeSet<(Micros, usize)>,
    latest: Micros,
    abandoned_rooms: Vec<usize>,
}

/// Until it is [called](Self::call), no slice is late, absent or lost.
pub struct Roll {
    own: usize,
    peers: Vec<Peer>,
    writes: Mutex<Writes>,
    /// From the first to the last of the latest answers, of which none was overdue.
    punctual: Mutex<Option<Range<Instant>>>,
    /// Only the first slice keeps it.
    register: Mutex<Register>,
    /// The first slice's.
    address: OnceLock<String>,
    has_failed: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl Roll {
    pub fn new(slice: Slice) -> Arc<Self> {
        let peers = (0..slice.count).map(|_| Peer::default()).collect();
        let (writes, punctual, address, has_failed) = Default::default();
        let register = Mutex::new(Register::new(slice.count));
        Arc::new(Self { own: slice.index, peers, writes, punctual, register, address, has_failed })
    }

    /// Takes the first slice's address. It has a thread of its own, which a busy runtime cannot hold up.
    pub fn call(self: &Arc<Self>, address: &str, homeserver: &Homeserver) -> Result<()> {
        let (roll, homeserver, is_first) = (self.clone(), homeserver.clone(), self.own == 0);
        let open = || {
            let socket = UdpSocket::bind(if is_first { address } else { "0.0.0.0:0" })?;
            if is_first { Ok(socket) } else { socket.connect(address).map(|()| socket) }
        };
        let socket = open().with_context(|| format!("cannot call the roll at {address}"))?;
        self.address.get_or_init(|| address.to_owned());
        let take_part = if is_first { Self::lead } else { Self::follow };
        thread::spawn(move || take_part(&roll, &socket, &homeserver));
        Ok(())
    }

    /// Says out of turn how this slice's wards are. If that is lost, the next call says it.
    pub fn tell_of_wards(&self, homeserver: &Homeserver) {
        let call = self.next_call(OUT_OF_TURN, &Answer::default(), homeserver);
        if let (Some(first), Ok(socket)) = (self.address.get(), UdpSocket::bind("0.0.0.0:0")) {
            socket.send_to(&serde_json::to_vec(&call).unwrap_or_default(), first).ok();
        }
    }

    /// Takes a way to tell whether this slice has seen a promise broken, or has given up on a request.
    pub fn watch(&self, has_failed: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_failed.get_or_init(|| Box::new(has_failed));
    }

    /// The slices that have said so to this one, which must be the first.
    pub fn failed(&self) -> Vec<usize> {
        self.register.lock().failed()
    }

    pub fn go_without(&self, slice: Slice) {
        self.register.lock().go_without(slice.index);
    }

    /// Takes this slice's writes in the schedule's order.
    pub fn sending(&self, write: (Micros, usize)) {
        let mut writes = self.writes.lock();
        writes.latest = write.0;
        writes.unacked.insert(write);
    }

    pub fn acked(&self, write: (Micros, usize)) {
        self.writes.lock().unacked.remove(&write);
    }

    pub fn abandon(&self, forked_room: usize) {
        self.writes.lock().abandoned_rooms.push(forked_room);
    }

    /// What this slice has given up on, once none of its writes is under way.
    pub fn shortfall(&self) -> Option<Shortfall> {
        let writes = self.writes.lock();
        let ends = writes.unacked.first().zip(writes.unacked.last());
        let unacked = ends.map_or(0..0, |(first, last)| first.0..last.0 + 1);
        let forked = writes.abandoned_rooms.clone();
        (ends.is_some() || !forked.is_empty()).then_some(Shortfall {
            slice: self.own,
            unacked,
            forked,
        })
    }

    pub fn is_absent(&self, slice: usize) -> bool {
        self.peers[slice].is_absent.load(Relaxed)
    }

    /// Cancelled when the slice next becomes absent.
    pub fn leaves(&self, slice: usize) -> CancellationToken {
        self.peers[slice].leaves.lock().clone()
    }

    /// Whether this slice has stood still since then, or its network has been slow.
    pub fn was_late_since(&self, then: Instant) -> bool {
        let punctual = self.punctual.lock();
        punctual.as_ref().is_some_and(|span| span.start > then || span.end.elapsed() > OVERDUE)
    }

    /// For the first slice, while it waits for the others. Returns all that are lost.
    pub fn give_up_on_the_silent(&self) -> Vec<Shortfall> {
        self.register.lock().give_up_on_the_silent()
    }

    fn next_call(&self, nth: u64, last: &Answer, homeserver: &Homeserver) -> Call {
        let wards = homeserver.balancer.read().health.of_wards();
        let has_failed = self.has_failed.get().is_some_and(|ask| ask());
        let writes = self.writes.lock();
        let acked_before = writes.unacked.first().map_or(writes.latest, |write| write.0);
        Call { slice: self.own, nth, sweep: last.sweep, acked_before, wards, has_failed }
    }

    fn adopt(&self, answer: &Answer, homeserver: &Homeserver) {
        let slices = self.peers.len();
        (0..slices).for_each(|slice| self.set_absent(slice, answer.absent.contains(&slice)));
        let mut balancer = homeserver.balancer.write();
        let workers = balancer.addresses.len();
        // Shards are first dealt in order, so this is a slice that talks to the worker anyway.
        let warden = |worker: usize| {
            let first = (2 * worker + 1) * slices / (2 * workers);
            (first..slices).chain(0..first).find(|&slice| !self.is_absent(slice))
        };
        balancer.health.adopt(&answer.down, |worker| warden(worker) == Some(self.own));
    }

    fn set_absent(&self, slice: usize, is_absent: bool) {
        let peer = &self.peers[slice];
        if !peer.is_absent.swap(is_absent, Relaxed) && is_absent {
            std::mem::take(&mut *peer.leaves.lock()).cancel();
        }
    }

    fn follow(&self, socket: &UdpSocket, homeserver: &Homeserver) {
        let mut last = Answer::default();
        for nth in 1.. {
            if nth > last.nth + CALLS_UNTIL_THE_FIRST_IS_ABSENT {
                self.set_absent(0, true);
            }
            let call = self.next_call(nth, &last, homeserver);
            socket.send(&serde_json::to_vec(&call).unwrap_or_default()).ok();
            for_an_interval(socket, |answer: Answer, _| {
                if answer.is_lost {
                    eprintln!("The run has gone on without this slice");
                    std::process::exit(LOST_EXIT_CODE);
                }
                if answer.nth == nth {
                    let (now, mut punctual) = (Instant::now(), self.punctual.lock());
                    let unbroken = punctual.take().filter(|span| now - span.end <= OVERDUE);
                    *punctual = Some(unbroken.map_or(now, |span| span.start)..now);
                }
                if answer.nth == OUT_OF_TURN {
                    self.adopt(&answer, homeserver);
                } else if answer.nth > last.nth {
                    self.adopt(&answer, homeserver);
                    last = answer;
                }
            });
        }
    }

    fn lead(&self, socket: &UdpSocket, homeserver: &Homeserver) {
        let (mut last, mut callers) = (Answer::default(), BTreeSet::new());
        loop {
            let call = self.next_call(0, &last, homeserver);
            let own = self.register.lock().hear(call).expect("the first slice is on the roll");
            self.adopt(&own, homeserver);
            let leavers = own.absent.iter().filter(|slice| !last.absent.contains(slice));
            leavers.for_each(|_| homeserver.count(Counter::Absences));
            say_if_changed("Absent slices", last.absent.iter(), own.absent.iter());
            say_if_changed("Workers down", last.down.keys(), own.down.keys());
            last = own;
            let mut out_of_turn = 0;
            for_an_interval(socket, |call, caller| {
                let Some(answer) = self.register.lock().hear(call) else { return };
                let bytes = serde_json::to_vec(&answer).unwrap_or_default();
                if answer.nth != OUT_OF_TURN {
                    callers.insert(caller);
                    socket.send_to(&bytes, caller).ok();
                } else if !answer.is_lost {
                    self.adopt(&answer, homeserver);
                    if out_of_turn < MOST_OUT_OF_TURN {
                        out_of_turn += callers.len();
                        callers.iter().for_each(|slice| _ = socket.send_to(&bytes, slice));
                    }
                }
            });
            self.register.lock().sweep();
        }
    }
}

fn for_an_interval<T: serde::de::DeserializeOwned>(
    socket: &UdpSocket,
    mut receive: impl FnMut(T, std::net::SocketAddr),
) {
    let (mut buffer, began) = ([0; LARGEST_PACKET_BYTES], Instant::now());
    // A timeout of zero is refused.
    while socket.set_read_timeout(Some(INTERVAL.saturating_sub(began.elapsed()))).is_ok() {
        if let Ok((length, sender)) = socket.recv_from(&mut buffer)
            && let Ok(message) = serde_json::from_slice(&buffer[..length])
        {
            receive(message, sender);
        }
    }
}

/// Counts from 1, as `--slice` does.
fn say_if_changed<'a, I: ExactSizeIterator<Item = &'a usize> + Clone>(what: &str, old: I, new: I) {
    if !old.eq(new.clone()) {
        let (count, named) = (new.len(), new.take(NAMED_IN_A_LINE).map(|index| index + 1));
        eprintln!("{what}: {count} [{}]", named.format(" "));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::balancer::State;

    /// The test is the second and the third slice. The third calls once, and so gets only one answer in turn.
    #[test]
    fn a_wards_fall_reaches_a_slice_that_has_not_called_again() -> Result<()> {
        let address = crate::free_address()?.to_string();
        let homeserver = Homeserver::new("a", &["http://127.0.0.1:1"])?;
        Roll::new(Slice { index: 0, count: 3 }).call(&address, &homeserver)?;
        let [second, third] = [UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?];
        third.set_read_timeout(Some(Duration::from_secs(60)))?;
        let answer_to = |socket: &UdpSocket, call: Call| {
            socket.send_to(&serde_json::to_vec(&call)?, &address)?;
            let mut buffer = [0; 1024];
            let length = third.recv(&mut buffer)?;
            anyhow::Ok(serde_json::from_slice::<Answer>(&buffer[..length])?)
        };
        assert!(answer_to(&third, Call { slice: 2, nth: 1, ..Call::default() })?.down.is_empty());
        let wards = crate::balancer::States::from([(0, State::Silent)]);
        let fall = Call { slice: 1, nth: OUT_OF_TURN, wards: wards.clone(), ..Call::default() };
        assert_eq!(answer_to(&second, fall)?.down, wards);
        Ok(())
    }
}
