//! Runs a [`Hub`] on the network and the clock.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{self, Either},
};
use halyard_exchange::{
    Action, Answer, Down, Duty, GIVE_UP_AFTER, Hub, LineId, Mark, SourceKind, Tail, Up, WantChanges,
};
use halyard_model::{Error, Parcel, Record, Result};
use halyard_wire::{Dialogue, Lane, Line, Network};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    reach::request_is_cut_off,
    sharing::{SHARE, Sharing},
};

const QUEUED_BYTES: usize = 32 << 20;
static TO_NODE: Dialogue<Up, Down> = Dialogue::new("exchange.Node", QUEUED_BYTES);
static TO_LOG: Dialogue<Up, Down> = Dialogue::new("exchange.Log", QUEUED_BYTES);
pub static TO_QUORUM: Dialogue<Up, Down> = Dialogue::new("exchange.Quorum", QUEUED_BYTES);
/// Between attempts at a log that answers, and refuses.
const REFUSED_PAUSE: Duration = Duration::from_millis(100);
const STOPPING: &str = "this node is stopping";

pub type SharedTail = watch::Sender<Tail>;

type Answering = future::Shared<oneshot::Receiver<Arc<Answer>>>;

#[derive(Clone)]
pub struct Exchange(Arc<Shared>);

struct Shared {
    network: Network,
    tail: SharedTail,
    state: Mutex<State>,
    /// The hub has something new to look at.
    stirred: Notify,
    /// The hub's count, which is raised here before an ask is on its way.
    asks_sent: Arc<AtomicU64>,
}

struct State {
    hub: Hub,
    /// By the number of the ask.
    callers: FxHashMap<u64, (oneshot::Sender<Arc<Answer>>, Answering)>,
    accepted: Vec<(LineId, Line<Down>)>,
    /// Of nodes that have begun to share with this one.
    sharers: Vec<(LineId, Line<WantChanges>)>,
    ended: Vec<LineId>,
    share_with: Option<Vec<String>>,
    answered_at: Instant,
    has_stopped: bool,
}

pub(crate) fn now() -> std::time::Instant {
    Instant::now().into_std()
}

pub fn empty_tail() -> SharedTail {
    watch::Sender::new(Tail::new(now()))
}

impl Exchange {
    /// A node of the log runs two: the log's own, and the one that every node has.
    pub fn start(network: &Network, duty: Duty, tail: SharedTail) -> Self {
        let state = Mutex::new(State {
            hub: Hub::new(duty, network.schedule().clone(), now()),
            callers: FxHashMap::default(),
            accepted: Vec::new(),
            sharers: Vec::new(),
            ended: Vec::new(),
            share_with: None,
            answered_at: Instant::now(),
            has_stopped: false,
        });
        let (network, stirred, asks_sent) = (network.clone(), Notify::new(), Arc::default());
        let exchange = Self(Arc::new(Shared { network, tail, state, stirred, asks_sent }));
        exchange.serve(if duty == Duty::Log { &TO_LOG } else { &TO_NODE });
        if duty != Duty::Log {
            exchange.take_shares();
        }
        let stopping = Stopping(exchange.clone());
        exchange.0.network.spawn(async move { stopping.0.run().await });
        exchange
    }

    pub fn tail(&self) -> &SharedTail {
        &self.0.tail
    }

    /// Changes the hub, and has it act on that.
    pub fn tell<T>(&self, change: impl FnOnce(&mut Hub) -> T) -> T {
        self.change(|state| change(&mut state.hub))
    }

    /// For what needs no action.
    pub(crate) fn with_hub<T>(&self, read: impl FnOnce(&mut Hub) -> T) -> T {
        read(&mut self.0.state.lock().hub)
    }

    /// The nodes that get no parcels with their feed.
    pub(crate) fn share_with(&self, addresses: Vec<String>) {
        self.change(|state| state.share_with = Some(addresses));
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let changed = change(&mut self.0.state.lock());
        self.0.stirred.notify_one();
        changed
    }

    /// Asks until `take` finds what it needs in an answer, or it is time to give up.
    pub(crate) async fn ask<T>(
        &self,
        records: Vec<Record>,
        mut parcels: Vec<Parcel>,
        take: impl Fn(&Answer) -> Option<T>,
    ) -> Result<T> {
        // The feed watches over fences.
        let (began, is_append) = (Instant::now(), !records.is_empty());
        loop {
            let (records, parcels) = (records.clone(), std::mem::take(&mut parcels));
            let answering = self.join_ask(|hub| hub.ask(records, parcels, now()))?;
            let answer = tokio::select! {
                biased;
                answer = answering => answer.map_err(|_| Error::unavailable(STOPPING))?,
                error = request_is_cut_off(&self.0.network), if is_append => return Err(error),
            };
            match take(&answer) {
                Some(taken) => return Ok(taken),
                None if began.elapsed() < GIVE_UP_AFTER - REFUSED_PAUSE => {
                    Box::pin(sleep(REFUSED_PAUSE)).await;
                }
                None => {
                    let cause = answer.partitions.clone().err();
                    return Err(cause.unwrap_or_else(|| Error::unavailable("cannot reach the log")));
                }
            }
        }
    }

    /// When the log last answered one of this node's asks.
    pub(crate) fn answered_at(&self) -> Instant {
        self.0.state.lock().answered_at
    }

    pub(crate) fn asks_sent(&self) -> Arc<AtomicU64> {
        self.0.asks_sent.clone()
    }

    /// The mark of the next ask, for which this call is no reason to hurry.
    pub(crate) async fn fence_unhurried(&self) -> Option<Mark> {
        self.join_ask(|hub| hub.ask_unhurried(now())).ok()?.await.ok()?.mark
    }

    fn join_ask(&self, ask: impl FnOnce(&mut Hub) -> Option<u64>) -> Result<Answering> {
        let State { hub, callers, has_stopped, .. } = &mut *self.0.state.lock();
        if *has_stopped {
            return Err(Error::unavailable(STOPPING));
        }
        let due = hub.ask_due(now());
        let number = ask(hub).ok_or(Error::Overloaded { retry_after_ms: 1000 })?;
        // The first caller of an ask may also have to open a line.
        if hub.ask_due(now()) != due || !callers.contains_key(&number) {
            self.0.stirred.notify_one();
        }
        let (_, answering) = callers.entry(number).or_insert_with(|| {
            let (answered, answering) = oneshot::channel();
            (answered, answering.shared())
        });
        Ok(answering.clone())
    }

    fn serve(&self, dialogue: &'static Dialogue<Up, Down>) {
        let exchange = self.clone();
        self.0.network.on_line(dialogue, move |line| {
            let id = exchange.change(|state| {
                let id = state.hub.accept();
                state.accepted.push((id, line));
                id
            });
            let exchange = exchange.clone();
            Box::new(move |up| match up {
                Some(up) => exchange.tell(|hub| hub.receive_up(id, up, now())),
                None => exchange.end(id),
            })
        });
    }

    fn take_shares(&self) {
        let exchange = self.clone();
        self.0.network.on_line(&SHARE, move |line| {
            let id = exchange.change(|state| {
                let id = state.hub.name_line();
                state.sharers.push((id, line));
                id
            });
            let exchange = exchange.clone();
            Box::new(move |parcels| match parcels {
                Some(parcels) => {
                    if exchange.with_hub(|hub| hub.receive_share(parcels)) {
                        exchange.0.stirred.notify_one();
                    }
                }
                None => exchange.end(id),
            })
        });
    }

    fn open(&self, id: LineId, address: &str, kind: SourceKind) -> Option<Line<Up>> {
        let dialogue = match kind {
            SourceKind::Node | SourceKind::Feeder => &TO_NODE,
            SourceKind::Log => &TO_LOG,
            SourceKind::Quorum => &TO_QUORUM,
        };
        let exchange = self.clone();
        let listener = move |down| match down {
            Some(down) => exchange.tell(|hub| {
                exchange.0.tail.send_if_modified(|tail| {
                    let before = tail.mark();
                    hub.receive_down(id, down, tail, now());
                    tail.mark() != before
                });
            }),
            None => exchange.end(id),
        };
        let opened = self.0.network.open_line(address, dialogue, Box::new(listener));
        opened.inspect_err(|_| self.end(id)).ok()
    }

    fn end(&self, id: LineId) {
        self.change(|state| {
            state.hub.closed(id, now());
            state.ended.push(id);
        });
    }

    /// The one task that uses the lines. It holds no lock meanwhile, since they may call back.
    async fn run(&self) {
        let (mut ups, mut downs) = (FxHashMap::default(), FxHashMap::default());
        let mut sharing = Sharing::new(self.0.network.clone());
        let mut sharers = FxHashMap::default();
        let mut tail = self.0.tail.subscribe();
        let mut alarm = std::pin::pin!(sleep(Duration::ZERO));
        loop {
            let mut greetings = Vec::new();
            let (actions, ended, deadline, share_with) = {
                let (state, now) = (&mut *self.0.state.lock(), now());
                downs.extend(state.accepted.drain(..));
                for (id, line) in state.sharers.drain(..) {
                    let told = state.hub.wants_told();
                    sharers.insert(id, (line, told.is_some()));
                    greetings.extend(told.map(|told| (id, told)));
                }
                let network = &self.0.network;
                let mut reading = network.meter().read();
                let trip = |leader| network.round_trip(leader, Lane::Urgent);
                reading.links = reading
                    .links
                    .max(state.hub.feeders_source().and_then(trip).unwrap_or_default());
                state.hub.set_health(reading, network.terms().format());
                let actions = state.hub.poll(&tail.borrow_and_update(), now);
                self.0.asks_sent.store(state.hub.asks_sent(), SeqCst);
                let ended = std::mem::take(&mut state.ended);
                (actions, ended, state.hub.deadline(now), state.share_with.take())
            };
            share_with.into_iter().for_each(|addresses| sharing.set_peers(addresses));
            for (id, told) in greetings {
                self.say(id, sharers.get(&id).map(|(line, _)| line), told);
            }
            for action in actions.into_iter().chain(ended.into_iter().map(Action::Close)) {
                match action {
                    Action::Open(id, to) => {
                        ups.extend(self.open(id, &to.address, to.kind).map(|line| (id, line)));
                    }
                    Action::Close(id) => {
                        drop((ups.remove(&id), downs.remove(&id), sharers.remove(&id)))
                    }
                    Action::Up(id, up) => self.say(id, ups.get(&id), up),
                    Action::Down(id, down) => self.say(id, downs.get(&id), down),
                    Action::Share(share) => {
                        // An ask that has just been said is written first.
                        tokio::task::yield_now().await;
                        sharing.share(&share);
                    }
                    Action::Wants(changes) => {
                        // One that came before this node was a relay opens its line again.
                        for (id, (line, is_told)) in &sharers {
                            match is_told {
                                true => self.say(*id, Some(line), changes.clone()),
                                false => self.end(*id),
                            }
                        }
                    }
                    Action::Answered(answer) => {
                        let callers = {
                            let state = &mut *self.0.state.lock();
                            answer.mark.inspect(|_| state.answered_at = Instant::now());
                            state.callers.remove(&answer.number)
                        };
                        _ = callers.map(|(answered, _)| answered.send(Arc::new(answer)));
                    }
                }
            }
            let due = match deadline {
                Some(deadline) => {
                    alarm.set(sleep_until(deadline.into()));
                    Either::Left(alarm.as_mut())
                }
                None => Either::Right(future::pending()),
            };
            tokio::select! {
                biased;
                () = self.0.stirred.notified() => {}
                _ = tail.changed() => {}
                () = due => {}
            }
            tokio::task::consume_budget().await;
        }
    }

    fn say<T: halyard_wire::Said>(&self, id: LineId, line: Option<&Line<T>>, packet: T) {
        if line.is_some_and(|line| line.say(packet).is_err()) {
            self.end(id);
        }
    }
}

/// Fails the callers that are waiting when the node stops, and all later ones.
struct Stopping(Exchange);

impl Drop for Stopping {
    fn drop(&mut self) {
        let mut state = self.0.0.state.lock();
        state.has_stopped = true;
        state.callers.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn asks_fail_when_the_node_stops_and_afterwards() {
        let network = Network::new(&[0; 32], "alone");
        let exchange = Exchange::start(&network, Duty::AskOnly, empty_tail());
        let fence = || exchange.ask(Vec::new(), Vec::new(), |answer| answer.mark);
        let stop = sleep(GIVE_UP_AFTER / 2).map(|()| network.close());
        assert_eq!(tokio::join!(fence(), stop).0, Err(Error::unavailable(STOPPING)));
        assert_eq!(fence().now_or_never(), Some(Err(Error::unavailable(STOPPING))));
    }
}
