//! The typing notices that a leader has lately ordered.
//!
//! A commit's number keeps it from being ordered twice. A notice has none, and a late copy of
//! "typing" would undo the "stopped" that came after it.

use std::collections::{HashSet, VecDeque};

use halyard_model::Record;

/// Over half a minute of the target's peak. A caller stops resending after 10 s.
const NOTICES_KEPT: usize = 1 << 18;

#[derive(Default)]
pub struct Notices {
    ids: HashSet<u64>,
    oldest_first: VecDeque<u64>,
}

impl Notices {
    /// Drops copies, and takes the ids out of the other notices, since no reader needs them.
    pub fn admit(&self, records: &mut Vec<Record>) -> Vec<u64> {
        let mut ids = Vec::new();
        records.retain_mut(|record| {
            let Record::Typing(notice) = record else { return true };
            let is_new = !self.ids.contains(&notice.id);
            ids.extend(is_new.then(|| std::mem::take(&mut notice.id)));
            is_new
        });
        ids
    }

    pub fn remember(&mut self, ids: Vec<u64>) {
        self.oldest_first.extend(ids.into_iter().filter(|id| self.ids.insert(*id)));
        for id in self.oldest_first.drain(..self.ids.len().saturating_sub(NOTICES_KEPT)) {
            self.ids.remove(&id);
        }
    }
}
