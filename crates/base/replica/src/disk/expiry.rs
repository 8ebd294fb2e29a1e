//! Drops rows that their machine no longer needs, as merges pass over them. Deleting each would
//! cost a read to find it, and a tombstone that is merged as often as the row was.

use std::{io, ops::Range, panic::AssertUnwindSafe, sync::Arc};

use arc_swap::ArcSwap;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context};

use super::chores::Chores;

/// Rows that may vanish at any time, and at another on each replica. Each was written only once.
#[derive(Clone, Debug)]
pub struct Expired {
    pub keys: Range<Vec<u8>>,
    /// Leaves out the rows whose values do not sort before this.
    pub values_below: Option<Vec<u8>>,
}

impl Expired {
    /// The value is read only if it matters.
    pub fn covers<V: AsRef<[u8]>, E>(
        &self,
        key: &[u8],
        value: impl FnOnce() -> Result<V, E>,
    ) -> Result<bool, E> {
        if !(self.keys.start.as_slice()..self.keys.end.as_slice()).contains(&key) {
            return Ok(false);
        }
        self.values_below.as_deref().map_or(Ok(true), |limit| Ok(value()?.as_ref() < limit))
    }
}

pub struct Expiry {
    rules: AssertUnwindSafe<ArcSwap<Vec<Expired>>>,
    chores: AssertUnwindSafe<Chores>,
}

impl Expiry {
    pub fn new(chores: Chores) -> Self {
        Self { rules: AssertUnwindSafe(ArcSwap::default()), chores: AssertUnwindSafe(chores) }
    }

    pub fn set(&self, rules: Vec<Expired>) {
        self.rules.store(Arc::new(rules));
    }
}

impl Factory for Expiry {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Filter { rules: self.rules.load_full(), chores: self.chores.clone(), seen: 0 })
    }
}

struct Filter {
    rules: Arc<Vec<Expired>>,
    chores: Chores,
    seen: u16,
}

impl CompactionFilter for Filter {
    fn filter_item(&mut self, row: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.seen = self.seen.wrapping_add(1);
        // The only way to end a merge, which may take minutes.
        if self.seen == 0 && self.chores.are_finishing() {
            return Err(io::Error::from(io::ErrorKind::Interrupted).into());
        }
        for rule in self.rules.iter() {
            if rule.covers(row.key(), || row.value())? {
                return Ok(Verdict::Destroy);
            }
        }
        Ok(Verdict::Keep)
    }
}
