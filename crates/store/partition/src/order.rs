//! Keeps a late write from landing over a later one, by comparing their [`Stamp`]s.

use std::sync::Arc;

use halyard_model::{Frontier, Ordered, Result};
use halyard_protocol::Stamp;

use crate::{Table, Txn, positions};

/// The stamp of the last write to each of an owner's keys.
const STAMPS: Table<(String, String), Stamp> = Table::new(9);

/// The stamp of a command under way, and what its leader knows of the log.
pub struct Stamping {
    stamp: Stamp,
    log: Arc<Frontier>,
    /// Has the positions that the partition's rows still lack.
    ordered: Arc<Ordered>,
    /// These are to get the stamp.
    keys: Vec<String>,
}

impl Stamping {
    pub fn new(stamp: Stamp, log: Arc<Frontier>, ordered: Arc<Ordered>) -> Self {
        Self { stamp, log, ordered, keys: Vec::new() }
    }
}

impl Txn {
    /// Refuses the command unless it comes after the last one that named `key`. Call it with `?`
    /// wherever a value is replaced or deleted, even if this command turns out to change nothing.
    pub fn in_order(&mut self, key: &[&str]) -> Result<()> {
        self.check_order(key)?;
        self.stamping.iter_mut().for_each(|it| it.keys.push(key.join("\0")));
        Ok(())
    }

    /// Refuses as [`Self::in_order`] does, but leaves no stamp.
    pub fn check_order(&self, key: &[&str]) -> Result<()> {
        let Some(Stamping { stamp, log, ordered, .. }) = &self.stamping else { return Ok(()) };
        stamp.require_within(log)?;
        let (written, last) = STAMPS.stamped(self, (&*self.owner, &key.join("\0"))).unzip();
        stamp.require_after(last, || {
            let unrecorded = ordered.unrecorded.iter().find(|it| Some(it.0) == written);
            positions::of(self, written?).or(unrecorded.map(|(_, position)| *position))
        })
    }

    /// Runs a command under its stamp. That is written last, so that a refusal has written nothing
    /// and keeps its owner's memo.
    pub fn stamped<R>(
        &mut self,
        stamping: Option<Stamping>,
        decide: impl FnOnce(&mut Self) -> Result<R>,
    ) -> Result<R> {
        self.stamping = stamping;
        let reply = decide(self)?;
        if let Some(Stamping { stamp, keys, .. }) = self.stamping.take() {
            let owner = self.owner.clone();
            keys.iter().for_each(|key| STAMPS.put(self, (&*owner, key), &stamp));
        }
        Ok(reply)
    }
}
