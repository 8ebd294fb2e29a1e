//! Checks that a remote server or a pusher was sent all of a room's messages, at least once.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use super::world::World;
use crate::{
    checks::Promise,
    clock::Micros,
    report::Counter,
    stamp::{Mark, Stamp},
    workload::Series,
};

/// How long missing messages are waited for after the last one that came.
const SILENCE: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Stamps, and when they came.
pub type Arrivals = Vec<(Stamp, Micros)>;

pub struct Owed<'a> {
    world: &'a World,
    series: Series,
    counter: Counter,
    last_arrival: Micros,
    waits_until: Instant,
}

impl<'a> Owed<'a> {
    /// Once every write is acknowledged.
    pub fn new(world: &'a World, series: Series, counter: Counter) -> Self {
        Self { world, series, counter, last_arrival: 0, waits_until: Instant::now() + SILENCE }
    }

    fn hear(&mut self, at: Micros) {
        if at > self.last_arrival {
            (self.last_arrival, self.waits_until) = (at, Instant::now() + SILENCE);
        }
    }

    /// `drain` takes what has come since it was last called. None of `withheld` may be among it.
    /// `last_heard` is when its receiver last got anything: a room may wait long for its turn.
    pub async fn check(
        &mut self,
        room: usize,
        withheld: &[u32],
        name: impl Fn() -> String,
        drain: impl Fn() -> Arrivals,
        last_heard: impl Fn() -> Micros,
    ) {
        let (room, stats) = (&self.world.rooms[room], &self.world.stats);
        let mut missing: FxHashSet<_> = room.record.messages.lock().owed().collect();
        withheld.iter().for_each(|number| _ = missing.remove(number));
        let (owed, mut came) = (missing.len(), FxHashSet::default());
        loop {
            self.hear(last_heard());
            for (stamp, at) in drain() {
                self.hear(at);
                if let Mark::Number(number) = stamp.mark
                    && came.insert(number)
                {
                    missing.remove(&number);
                    let mut stats = stats.local();
                    stats.time(self.series, stamp.scheduled, at, at);
                    stats.count_at(stamp.scheduled, [(self.counter, 1)]);
                }
            }
            if missing.is_empty() || Instant::now() > self.waits_until {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        if !missing.is_empty() {
            let (count, room) = (missing.len(), room.id());
            let detail = format!("{} lacks {count} of the {owed} messages in {room}", name());
            stats.violated(Promise::Durable.broken(detail));
        }
        if let Some(number) = withheld.iter().find(|number| came.contains(number)) {
            let detail = format!("{} got its own message {number} in {}", name(), room.id());
            stats.violated(Promise::Private.broken(detail));
        }
    }
}
