//! A deal laid out by shard, and the only three changes to it: add, swap and drop.

use std::{collections::BTreeMap, sync::Arc};

use halyard_cluster::warmth::Warmth;
use halyard_model::{Deal, Holding, Shard};

use super::Advice;

pub type Holdings = BTreeMap<String, Arc<Holding>>;

/// An owner, a standby, and one that is to replace either.
pub const MOST_HOLDERS: usize = 3;

#[derive(Clone, Debug, PartialEq)]
pub struct Worker {
    pub name: String,
    pub zone: Option<String>,
    pub state: State,
    /// Nothing says that it is down or starting. Otherwise all its shards are cold.
    pub is_up: bool,
    pub is_draining: bool,
    /// It is the [home](super::homes) of some shards, even while it is gone.
    pub has_range: bool,
    pub advice: Advice,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    /// It serves clients.
    Ready,
    /// It may soon be heard to. It takes nothing, and only a warm standby takes from it.
    Awaited,
    /// It does not, but keeps its places.
    Away,
    Gone,
}

impl Worker {
    /// Whether it is to give up all its places.
    pub fn is_leaving(&self) -> bool {
        self.is_draining || self.state == State::Gone
    }
}

/// One worker's hold on one shard.
#[derive(Clone, Copy)]
pub struct Place {
    pub worker: usize,
    pub is_warm: bool,
    /// It is dropped once the other places are warm.
    pub is_going: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub owned: usize,
    /// Places that are not going.
    pub kept: usize,
    pub cold: usize,
}

pub struct Table<'a> {
    pub workers: &'a [Worker],
    pub swaps: u64,
    /// By shard, with the owner first.
    places: Vec<Vec<Place>>,
    /// These two are by worker.
    tallies: Vec<Tally>,
    is_stopping: Vec<bool>,
}

pub fn shards() -> impl Iterator<Item = Shard> {
    (0..Shard::COUNT).map(Shard)
}

impl<'a> Table<'a> {
    /// `workers` includes all of the deal's. What they have reported replaces what the deal says.
    pub fn new(deal: &Deal, workers: &'a [Worker], reports: &BTreeMap<String, Warmth>) -> Self {
        let mut table = Self {
            workers,
            swaps: 0,
            places: vec![Vec::new(); Shard::COUNT.into()],
            tallies: vec![Tally::default(); workers.len()],
            is_stopping: Vec::new(),
        };
        for (worker, Worker { name, is_up, .. }) in workers.iter().enumerate() {
            let holding = deal.holding(name);
            let shown = || Warmth { warm: holding.warm(), is_stopping: holding.is_stopping };
            let Warmth { warm, is_stopping } = reports.get(name).cloned().unwrap_or_else(shown);
            table.is_stopping.push(is_stopping);
            for shard in holding.held().iter() {
                let (is_warm, is_going) = (warm.contains(shard), holding.going.contains(shard));
                let place = Place { worker, is_warm: is_warm && *is_up, is_going };
                table.edit(shard, |places| match holding.owned.contains(shard) {
                    true => places.insert(0, place),
                    false => places.push(place),
                });
            }
        }
        table
    }

    pub fn into_holdings(self) -> Holdings {
        let holding =
            |is_stopping: &bool| Holding { is_stopping: *is_stopping, ..Holding::default() };
        let mut holdings = Vec::from_iter(self.is_stopping.iter().map(holding));
        for (shard, places) in shards().zip(&self.places) {
            for (nth, place) in places.iter().enumerate() {
                let Holding { owned, spare, cold, going, .. } = &mut holdings[place.worker];
                if nth == 0 { owned } else { spare }.set(shard, true);
                cold.set(shard, !place.is_warm);
                going.set(shard, place.is_going);
            }
        }
        let held = self.workers.iter().zip(holdings).filter(|(_, it)| !it.held().is_empty());
        held.map(|(worker, holding)| (worker.name.clone(), holding.into())).collect()
    }

    /// The owner is first.
    pub fn places(&self, shard: Shard) -> &[Place] {
        &self.places[usize::from(shard.0)]
    }

    pub fn tally(&self, worker: usize) -> Tally {
        self.tallies[worker]
    }

    pub fn may_take(&self, worker: usize) -> bool {
        let Worker { state, is_draining, .. } = self.workers[worker];
        state == State::Ready && !is_draining && !self.is_stopping[worker]
    }

    /// How many shards would be cold if their owner died.
    pub fn exposed(&self) -> usize {
        self.places.iter().filter(|places| !places.iter().skip(1).any(|it| it.is_warm)).count()
    }

    pub fn add(&mut self, shard: Shard, worker: usize) {
        self.edit(shard, |places| places.push(Place { worker, is_warm: false, is_going: false }));
    }

    /// Makes the `nth` holder the owner, and the owner a standby.
    pub fn swap(&mut self, shard: Shard, nth: usize) {
        self.swaps += 1;
        self.edit(shard, |places| places.swap(0, nth));
    }

    pub fn drop(&mut self, shard: Shard, nth: usize) {
        assert!(nth > 0, "a shard always has an owner");
        self.edit(shard, |places| _ = places.remove(nth));
    }

    /// Notes which holder a later drop is meant for.
    pub fn set_going(&mut self, shard: Shard, nth: usize, is_going: bool) {
        self.edit(shard, |places| places[nth].is_going = is_going);
    }

    fn edit(&mut self, shard: Shard, edit: impl FnOnce(&mut Vec<Place>)) {
        let places = &mut self.places[usize::from(shard.0)];
        let mut count = |places: &[Place], by: fn(usize, usize) -> usize| {
            for (nth, place) in places.iter().enumerate() {
                let Tally { owned, kept, cold } = &mut self.tallies[place.worker];
                *owned = by(*owned, (nth == 0).into());
                *kept = by(*kept, (!place.is_going).into());
                *cold = by(*cold, (!place.is_warm).into());
            }
        };
        count(places, std::ops::Sub::sub);
        edit(places);
        count(places, std::ops::Add::add);
    }
}
