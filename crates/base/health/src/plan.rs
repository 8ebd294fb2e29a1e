//! Decides which work moves from one node to another. It has no IO and no clock.
//!
//! Whoever holds the work asks: a leader for its group, the log's leader for a worker's shards, and a
//! reader for its line to a relay. Each counts work in *units* of its own, of which a node's
//! [`Load`] says how many it carries. A node is taken to be busy in proportion to its units, so its
//! reading tells how busy it would be with more, whatever its speed.
//!
//! A move shows in the readings only after a while. Until then it is *booked* against both nodes,
//! so that a node gives away no more than it must, and none is handed more than it has room for.
//! Work that is still arriving may cost several times what it will, and is booked at that *price*.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use crate::{
    LATE, Reading,
    reading::{FULL, HELD, QUEUEING},
};

/// From a move that takes effect at once until both nodes' readings have it.
pub const SHOWS_AFTER: Duration = Duration::from_millis(800);
/// A full node may have any amount more to do, so it is relieved to well below that.
const RELIEVED: f32 = 0.6;
/// A node has room up to this for work that leaves only when it is late.
const COMFORTABLE: f32 = 0.8;
/// A full node's work may bring another to this pressure.
const NOT_YET_FULL: f32 = 0.75;
/// Beyond that, a move must lower the higher pressure by this much.
const WORTH_A_MOVE: f32 = 0.1;
/// And it must leave the taker below this, however long the giver's queue is. A queue shows how long a
/// node has had too much, and not by how much.
const MOST_PRESSURE: f32 = 0.95;
/// Up to this, work goes back where it belongs even from a node that is less busy. So a slow machine
/// that has given way stays relieved.
const AT_EASE: f32 = 0.65;
/// A node that works for less of the time is slow for other reasons.
const OWN_WORK: f32 = 0.2;
/// No node is busier than all of the time. Beyond that, this much delay stands for as much work again.
const DELAY_OF_TWICE_THE_WORK: Duration = Duration::from_millis(200);
/// Far apart, so that no move undoes another while all nodes are about equally late.
const MUCH_LONGER: u32 = 4;
/// A node that was slow may still be, so it is made this much busier at a time.
const STEP_OF_RETURN: f32 = 0.15;
/// A node that is this late is about to break a promise, and each second adds to its queue.
const DIRE: Duration = Duration::from_millis(200);
/// For its sake another may be this busy while work arrives, and so be a little late for a moment.
const WHILE_RESCUING: f32 = 1.3;

// Work goes only where it would not have to leave again.
const _: () = {
    assert!(RELIEVED < AT_EASE && AT_EASE < FULL && HELD.as_nanos() < QUEUEING.as_nanos());
    assert!(NOT_YET_FULL < FULL + QUEUEING.div_duration_f32(DELAY_OF_TWICE_THE_WORK));
    assert!(COMFORTABLE < MOST_PRESSURE && MOST_PRESSURE < 1.0);
};

/// A node's reading, and the units of work that it had then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub reading: Reading,
    /// With those that it has anyway, and cannot give away.
    pub units: u32,
}

impl Load {
    /// What its reading would be with so many more units, or fewer. `busy` may be over 1.
    pub fn with(self, more: i32) -> Reading {
        let units = self.units.max(1);
        let share = units.saturating_add_signed(more) as f32 / units as f32;
        let Reading { mut delay, busy, busy_lately, held, beside, .. } = self.reading;
        // The delay of a node that is full of work is its own queue. Any other's comes from outside, and would stay.
        if self.reading.is_full() && held < busy / 2.0 {
            delay = delay.mul_f32(share.min(1.0));
        }
        let [busy, busy_lately] =
            [busy, busy_lately].map(|it| held.max(beside) + (it - held).max(0.0) * share);
        Reading { delay, busy, busy_lately, held: held.max(beside), ..self.reading }
    }
}

/// About the share of a node that its work would take, if it kept up.
fn pressure(reading: Reading) -> f32 {
    reading.busy + reading.wait().div_duration_f32(DELAY_OF_TWICE_THE_WORK)
}

/// Slow links are compared by themselves too, since a round crosses them more often than it waits for
/// the processor. A node that rests counts at its worst, since it may be well only for having given way.
fn waits_much_longer(own: Reading, other: Reading) -> bool {
    let has_slower_links = own.links >= LATE.max(MUCH_LONGER * other.links);
    let times = if has_slower_links { MUCH_LONGER / 2 } else { MUCH_LONGER };
    own.wait() >= LATE.max(times * other.wait().max(other.worst))
}

/// Remembers the moves that the readings do not show yet.
#[derive(Clone)]
pub struct Planner {
    shows_after: Duration,
    /// For how many units each one counts until then, on the node that has gained it.
    price: i32,
    /// Whether work leaves a node whose slowness [may be passing](Reading::is_passing).
    is_hasty: bool,
    /// By node: the units that it has gained or lost, and when they will all show.
    booked: BTreeMap<String, (i32, Instant)>,
}

impl Default for Planner {
    fn default() -> Self {
        Self::new(SHOWS_AFTER, 1)
    }
}

impl Planner {
    pub fn new(shows_after: Duration, price: i32) -> Self {
        Self { shows_after, price, is_hasty: false, booked: BTreeMap::new() }
    }

    /// For work whose move interrupts nothing.
    pub fn hasty() -> Self {
        Self { is_hasty: true, ..Self::default() }
    }

    /// A node has gained so many units, or lost them.
    pub fn book(&mut self, node: &str, units: i32, now: Instant) {
        let booked = (self.booked(node, now) + units, now + self.shows_after);
        self.booked.insert(node.to_owned(), booked);
    }

    pub fn booked(&self, node: &str, now: Instant) -> i32 {
        self.booked.get(node).filter(|(_, shows_at)| now < *shows_at).map_or(0, |it| it.0)
    }

    /// `loads` are of all the nodes that may give or take.
    pub fn plan<'a>(
        &'a mut self,
        loads: impl IntoIterator<Item = (&'a str, Load)>,
        now: Instant,
    ) -> Plan<'a> {
        self.booked.retain(|_, (_, shows_at)| now < *shows_at);
        let loads = BTreeMap::from_iter(loads);
        let slow = loads.values().filter(|load| load.reading.is_slow()).count();
        Plan { planner: self, is_overload: 2 * slow > loads.len(), loads, now }
    }
}

/// The moves of one moment. A node without a load neither gives nor takes.
pub struct Plan<'a> {
    planner: &'a mut Planner,
    loads: BTreeMap<&'a str, Load>,
    /// Most nodes are slow, so work that moved would only be in another queue.
    is_overload: bool,
    now: Instant,
}

impl Plan<'_> {
    fn booked(&self, node: &str) -> i32 {
        self.planner.booked(node, self.now)
    }

    /// What so many gained units cost on top, while they arrive.
    fn surcharge(&self, gained: i32) -> i32 {
        gained.max(0) * (self.planner.price - 1)
    }

    /// With all that is booked. Its reading may hold a surcharge, which passes by itself.
    fn as_giver(&self, node: &str) -> Option<Reading> {
        let booked = self.booked(node);
        Some(self.loads.get(node)?.with(booked - self.surcharge(booked)))
    }

    /// With so many more units, and on the safe side.
    fn as_taker(&self, node: &str, more: u32) -> Option<Reading> {
        let gained = self.booked(node).saturating_add_unsigned(more);
        let reading = self.loads.get(node)?.with(gained + self.surcharge(gained));
        Some(Reading { busy: reading.busy_at_most(), ..reading })
    }

    /// Whether a node is slow, and will still be too busy or late after the moves so far.
    pub fn needs_relief(&self, node: &str) -> bool {
        let is_slow = |it: Reading| it.is_slow() && (self.planner.is_hasty || !it.is_passing);
        self.loads.get(node).is_some_and(|load| is_slow(load.reading))
            && self.as_giver(node).is_some_and(|it| it.is_late() || it.busy > RELIEVED)
    }

    /// Whether moving so many units from a slow node to another would help.
    pub fn relieves(&self, from: &str, to: &str, units: u32) -> bool {
        let Some((giver, taker)) = self.as_giver(from).zip(self.as_taker(to, units)) else {
            return false;
        };
        let is_broken = giver.links.max(giver.disk) >= LATE;
        let most = if is_broken { pressure(giver).max(1.0) } else { MOST_PRESSURE };
        let is_quicker = waits_much_longer(giver, taker) && taker.busy < most;
        let has_more_room = !self.is_overload
            && self.loads[from].reading.is_full()
            && (self.planner.is_hasty || giver.is_late() || !self.leaves_more(from, to, units))
            && !taker.is_resting()
            && pressure(taker) <= (pressure(giver) - WORTH_A_MOVE).clamp(NOT_YET_FULL, most);
        self.needs_relief(from)
            && !self.is_too_much(from, units)
            && (is_quicker || has_more_room || self.rescues(from, to, units))
    }

    /// Whether a node is so late that its work should go wherever it can be done.
    pub fn is_dire(&self, node: &str) -> bool {
        self.loads.get(node).is_some_and(|load| load.reading.wait() >= DIRE)
    }

    /// Work that has a price comes in small parts, which many takers can share. So each may be over
    /// its limit, and have been late, if that was far less bad.
    fn rescues(&self, from: &str, to: &str, units: u32) -> bool {
        let (taker, gained) = (self.loads[to], self.booked(to).saturating_add_unsigned(units));
        self.planner.price > 1
            && self.is_dire(from)
            && !self.is_overload
            && self.loads[from].reading.wait()
                >= (MUCH_LONGER * taker.reading.wait()).max(2 * taker.reading.worst)
            && taker.with(gained + self.surcharge(gained)).busy < WHILE_RESCUING
    }

    /// Whether the taker would have more units than the giver has. A reading shows too much room where time
    /// is taken from a sleeping node, so that is a risk which only a late giver is worth.
    fn leaves_more(&self, from: &str, to: &str, units: u32) -> bool {
        let now = |node| self.loads[node].units as i32 + self.booked(node);
        now(to) + units as i32 > now(from)
    }

    /// A node that is full of its own work gives at most half of it away before it is measured again. Its
    /// queue may take a while to drain, and whoever gets the rest would be the next to be full.
    fn is_too_much(&self, from: &str, units: u32) -> bool {
        let (Load { reading, units: all }, given) = (self.loads[from], -self.booked(from));
        let has_own_queue = reading.is_full() && reading.busy - reading.held >= OWN_WORK;
        has_own_queue && given > 0 && 2 * (given as u32 + units) > all
    }

    /// Whether so many units may go to a node although they need not, as when they belong there. One
    /// that is still in its spell looks well with little to do, but has no room.
    pub fn may_return(&self, from: &str, to: &str, units: u32) -> bool {
        let Some((holder, taker)) = self.as_giver(from).zip(self.as_taker(to, units)) else {
            return false;
        };
        let is_in_step = self.booked(to) <= 0 || units < self.room(to);
        let most = holder.busy.min(holder.busy_lately).max(AT_EASE);
        let is_still_held = taker.delay > holder.delay.max(HELD);
        // If both have been slow, it is best that neither has more than its part.
        let is_fairer = self.booked(to) == 0
            && holder.is_resting()
            && !taker.is_slow()
            && !self.leaves_more(from, to, units + 1);
        // A limit must not leave a node idle while another is late with its work.
        let present = self.loads[to].with(units as i32).busy;
        let busy = if is_fairer && holder.is_late() { present } else { taker.busy };
        (taker.is_well() || is_fairer) && !is_still_held && is_in_step && busy <= most
    }

    /// Whether a node is well, and not too busy for more.
    pub fn has_room(&self, node: &str) -> bool {
        self.as_taker(node, 0).is_some_and(|it| it.is_well() && it.busy < COMFORTABLE)
    }

    /// How many units may go to a node now, from whichever others. With room it is at least one at a time.
    pub fn room(&self, node: &str) -> u32 {
        let Some(load) = self.loads.get(node).filter(|_| self.has_room(node)) else { return 0 };
        let busy = load.reading.busy_at_most().max(f32::EPSILON);
        let units = (COMFORTABLE - busy).min(STEP_OF_RETURN) / busy * load.units.max(1) as f32;
        ((units / self.planner.price as f32).max(1.0) - self.booked(node).max(0) as f32) as u32
    }

    /// Sorts the nodes that could take so many units, with the best first. Those that differ little tie.
    pub fn rank(&self, to: &str, units: u32) -> impl Ord + use<> {
        let rank = |it: Reading| (it.is_resting(), (pressure(it) / WORTH_A_MOVE) as u32);
        self.as_taker(to, units).map_or((true, u32::MAX), rank)
    }

    pub fn book(&mut self, from: &str, to: &str, units: u32) {
        self.planner.book(from, -(units as i32), self.now);
        self.planner.book(to, units as i32, self.now);
    }
}

#[cfg(test)]
mod tests;
