//! Bounds what is under way, and shares that out among principals: a worker's memory for request
//! bodies, and a partition's unanswered commands.
//!
//! A [gate](crate::Gate) knows when work starts, but not when it ends. Work that waits for a slow client
//! or a dead replica takes no time of the node's, and would pile up behind the gate without this.

use std::{collections::HashMap, sync::Arc};

use halyard_model::Result;
use parking_lot::Mutex;

use crate::{Principal, overloaded};

/// All of one principal's holdings may take a part of the places. Only a single one may take more.
const PARTS: usize = 4;

#[derive(Clone)]
pub struct Places(Arc<Mutex<Ledger>>);

struct Ledger {
    all: usize,
    taken: usize,
    by_principal: HashMap<Principal, usize>,
}

/// The places of one piece of work. Dropping it gives them back.
pub struct Holding {
    places: Places,
    principal: Principal,
    count: usize,
}

impl Places {
    pub fn new(all: usize) -> Self {
        Self(Arc::new(Mutex::new(Ledger { all, taken: 0, by_principal: HashMap::new() })))
    }

    pub fn take(&self, principal: Principal, count: usize) -> Result<Holding> {
        let mut holding = Holding { places: self.clone(), principal, count: 0 };
        holding.raise_to(count).map(|()| holding)
    }
}

impl Holding {
    /// It never waits, since those who would have to make room may be waiting too.
    pub fn raise_to(&mut self, count: usize) -> Result<()> {
        let ledger = &mut *self.places.0.lock();
        let part = ledger.all / PARTS;
        // The densest body that a limit allows must still be let in, and leave room for others. Nothing
        // builds a tree of all of one that is estimated to be larger.
        let more = count.min(ledger.all - part).saturating_sub(self.count);
        if more == 0 {
            return Ok(());
        }
        let held = ledger.by_principal.get(&self.principal).copied().unwrap_or(0);
        // Each principal leaves as much free as it holds, so that no few can take it all.
        let left_free = (held + more).min(part);
        if ledger.taken + more + left_free > ledger.all || (held > self.count && held + more > part)
        {
            return Err(overloaded());
        }
        ledger.by_principal.insert(self.principal, held + more);
        ledger.taken += more;
        self.count += more;
        Ok(())
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        let mut ledger = self.places.0.lock();
        ledger.taken -= self.count;
        if let Some(held) = ledger.by_principal.remove(&self.principal)
            && held > self.count
        {
            ledger.by_principal.insert(self.principal, held - self.count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_senders_who_take_all_that_they_can_leave_room_for_a_large_body() {
        let places = Places::new(512 << 20);
        let [_first, _second, third] = ["ann", "bob", "cy"].map(|name| {
            let mut holding = places.take(Principal::named(name), 0).unwrap();
            (1..=512).for_each(|mib| _ = holding.raise_to(mib << 20));
            holding
        });
        assert_eq!(third.count, 32 << 20);
    }

    #[test]
    fn a_room_whose_commands_hang_takes_a_quarter_of_the_places_until_they_end() {
        let places = Places::new(8192);
        let take = |room| places.take(Principal::named(room), 1).ok();
        let hanging = Vec::from_iter(std::iter::from_fn(|| take("!slow")));
        assert_eq!(hanging.len(), 2048);
        assert!(take("!other").is_some());
        drop(hanging);
        assert!(places.0.lock().by_principal.is_empty() && take("!slow").is_some());
    }
}
