//! Keeps a late write from landing over a later one, by comparing their [`Stamp`]s.

use halyard_model::Result;
use halyard_protocol::Stamp;

use crate::{Table, Txn};

/// The stamp of the last write to each of an owner's keys.
const STAMPS: Table<(String, String), Stamp> = Table::new(9);

/// The stamp of a command under way, and the keys that are to get it.
pub(crate) struct Stamping {
    stamp: Stamp,
    keys: Vec<String>,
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
        let Some(Stamping { stamp, .. }) = &self.stamping else { return Ok(()) };
        stamp.require_after(STAMPS.get(self, (&*self.owner, &key.join("\0"))))
    }

    /// Runs a command under its stamp. That is written last, so that a refusal has written nothing
    /// and keeps its owner's memo.
    pub fn stamped<R>(
        &mut self,
        stamp: Option<Stamp>,
        decide: impl FnOnce(&mut Self) -> Result<R>,
    ) -> Result<R> {
        self.stamping = stamp.map(|stamp| Stamping { stamp, keys: Vec::new() });
        let reply = decide(self)?;
        if let Some(Stamping { stamp, keys }) = self.stamping.take() {
            let owner = self.owner.clone();
            keys.iter().for_each(|key| STAMPS.put(self, (&*owner, key), &stamp));
        }
        Ok(reply)
    }
}
