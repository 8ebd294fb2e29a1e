//! What a leader remembers about an owner between commands. It can always be rebuilt from rows.

use std::{any::Any, sync::Arc};

use quick_cache::{Weighter, unsync::Cache};

/// For each partition that a node leads.
const MEMO_BYTES: u64 = 96 << 20;

#[derive(Default)]
pub(crate) struct Memo {
    pub value: Option<Box<dyn Any + Send>>,
    pub bytes: usize,
}

pub(crate) struct Memos(Cache<Arc<str>, Memo, ByBytes>);

struct ByBytes;

impl Weighter<Arc<str>, Memo> for ByBytes {
    /// Capped, because the largest room is the one that can least afford to be refused.
    fn weight(&self, owner: &Arc<str>, memo: &Memo) -> u64 {
        ((owner.len() + memo.bytes) as u64).min(MEMO_BYTES / 2)
    }
}

impl Default for Memos {
    fn default() -> Self {
        Self(Cache::with_weighter(MEMO_BYTES, ByBytes))
    }
}

impl Memos {
    /// The entry stays, emptied, so that the cache remembers how often the owner is used.
    pub fn take(&mut self, owner: &str) -> Memo {
        let held = self.0.get_mut(owner);
        held.map(|mut held| Memo { value: held.value.take(), bytes: held.bytes })
            .unwrap_or_default()
    }

    pub fn keep(&mut self, owner: &Arc<str>, memo: Memo) {
        if memo.value.is_some() {
            self.0.insert(owner.clone(), memo);
        }
    }
}
