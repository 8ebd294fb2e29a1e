//! The memory that request bodies take, shared out among their senders.

use std::collections::HashMap;

use halyard_model::{Error, Result};
use parking_lot::Mutex;

use crate::{Principal, Resources};

const BUDGET_BYTES: usize = 512 << 20;
/// For all of one sender's bodies. Only a single one may take more.
const SHARE_BYTES: usize = BUDGET_BYTES / 4;
/// The densest body that a limit allows must still be let in, and leave room for others. Nothing
/// builds a tree of all of one that is estimated to be larger.
const LARGEST_BYTES: usize = BUDGET_BYTES - SHARE_BYTES;

#[derive(Default)]
struct Ledger {
    total: usize,
    by_sender: HashMap<Principal, usize>,
}

/// A node's memory for bodies.
#[derive(Default)]
pub struct Bodies(Mutex<Ledger>);

/// What one body holds of the budget.
pub struct BodyShare {
    bodies: &'static Bodies,
    sender: Principal,
    bytes: usize,
}

impl BodyShare {
    pub fn new(resources: Resources, sender: Principal) -> Self {
        Self { bodies: &resources.0.bodies, sender, bytes: 0 }
    }

    /// It never waits, since those who would have to make room may be waiting too.
    pub fn raise_to(&mut self, bytes: usize) -> Result<()> {
        let more = bytes.min(LARGEST_BYTES).saturating_sub(self.bytes);
        if more == 0 {
            return Ok(());
        }
        let mut ledger = self.bodies.0.lock();
        let held = ledger.by_sender.get(&self.sender).copied().unwrap_or(0);
        // Each sender leaves as much free as it holds, so that no few can take it all.
        let left_free = (held + more).min(SHARE_BYTES);
        if ledger.total + more + left_free > BUDGET_BYTES
            || (held > self.bytes && held + more > SHARE_BYTES)
        {
            return Err(Error::Overloaded { retry_after_ms: 1000 });
        }
        ledger.by_sender.insert(self.sender, held + more);
        ledger.total += more;
        self.bytes += more;
        Ok(())
    }
}

impl Drop for BodyShare {
    fn drop(&mut self) {
        let mut ledger = self.bodies.0.lock();
        ledger.total -= self.bytes;
        if let Some(held) = ledger.by_sender.remove(&self.sender).filter(|held| *held > self.bytes)
        {
            ledger.by_sender.insert(self.sender, held - self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_senders_who_take_all_that_they_can_leave_room_for_a_large_body() {
        let resources = Resources::default();
        let [_first, _second, third] = ["ann", "bob", "cy"].map(|name| {
            let mut share = BodyShare::new(resources, Principal::named(name));
            (1..=512).for_each(|mib| _ = share.raise_to(mib << 20));
            share
        });
        assert_eq!(third.bytes, 32 << 20);
    }
}
