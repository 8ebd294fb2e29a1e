//! The order of the reads that wait for a partition. No IO and no clock.
//!
//! Reads go in rounds, in each of which every user has one. A large reply costs its user further rounds.

use std::collections::{BTreeMap, HashMap, VecDeque};

use halyard_budget::Principal;

/// About what the store reads in the time that it needs to begin a read.
const BYTES_A_ROUND: usize = 2 << 10;

type Asker = Option<Principal>;

pub struct Line<T> {
    /// That of the last read to be answered. A newcomer joins the next.
    round: u64,
    arrivals: u64,
    askers: HashMap<Asker, Reads<T>>,
}

struct Reads<T> {
    /// The round of the next one to be answered, and the place within it.
    turn: (u64, u64),
    waiting: VecDeque<T>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { round: 0, arrivals: 0, askers: HashMap::new() }
    }
}

impl<T> Line<T> {
    fn reads_of(&mut self, asker: Asker) -> &mut Reads<T> {
        self.askers.entry(asker).or_insert_with(|| {
            self.arrivals += 1;
            Reads { turn: (self.round + 1, self.arrivals), waiting: VecDeque::new() }
        })
    }

    pub fn push(&mut self, asker: Asker, read: T) {
        self.reads_of(asker).waiting.push_back(read);
    }

    /// The next reads, and none that is not wanted. Each must be [charged](Self::charge) or [put back](Self::put_back).
    pub fn take(&mut self, most: usize, is_wanted: impl Fn(&T) -> bool) -> Vec<T> {
        self.askers.retain(|_, reads| !reads.waiting.is_empty());
        let mut turns =
            BTreeMap::from_iter(self.askers.values_mut().map(|it| (it.turn, &mut it.waiting)));
        let mut batch = Vec::new();
        while batch.len() < most
            && let Some(((round, place), waiting)) = turns.pop_first()
        {
            if let Some(read) = std::iter::from_fn(|| waiting.pop_front()).find(&is_wanted) {
                batch.push(read);
                turns.insert((round + 1, place), waiting);
            }
        }
        batch
    }

    /// For a read that has been answered.
    pub fn charge(&mut self, asker: Asker, reply_bytes: usize) {
        let (round, _) = &mut self.reads_of(asker).turn;
        let served = std::mem::replace(round, *round + 1 + (reply_bytes / BYTES_A_ROUND) as u64);
        self.round = self.round.max(served);
    }

    /// For one that has not. It is its asker's next.
    pub fn put_back(&mut self, asker: Asker, read: T) {
        self.reads_of(asker).waiting.push_front(read);
    }
}
