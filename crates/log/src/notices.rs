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
    pub fn id_of(record: &Record) -> Option<u64> {
        if let Record::Typing(notice) = record { Some(notice.id) } else { None }
    }

    pub fn drop_copies(&self, records: &mut Vec<Record>) {
        records.retain(|record| Self::id_of(record).is_none_or(|id| !self.ids.contains(&id)));
    }

    pub fn remember(&mut self, ids: Vec<u64>) {
        self.oldest_first.extend(ids.into_iter().filter(|id| self.ids.insert(*id)));
        for id in self.oldest_first.drain(..self.ids.len().saturating_sub(NOTICES_KEPT)) {
            self.ids.remove(&id);
        }
    }
}
