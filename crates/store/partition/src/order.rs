//! Keeps a late write from landing over a later one, by comparing their [`Stamp`]s.

use std::sync::Arc;

use halyard_model::{CommitNo, Frontier, Ordered, Position, Result};
use halyard_protocol::{Command, Order, Stamp};

use crate::{Rows, Table, TableNo, Txn, positions};

/// The stamp of the last write to each of an owner's keys.
const STAMPS: Table<(String, String), Stamp> = Table::new(TableNo::Stamps);

/// The stamp of a command under way, and what its leader knows of the log.
pub struct Stamping {
    stamp: Stamp,
    log: Arc<Frontier>,
    /// Has the positions that the partition's rows still lack.
    ordered: Arc<Ordered>,
    /// The partition's rows as they are now. `ordered` may be newer than the command's own rows,
    /// and then lacks the positions that were recorded in between.
    newest_rows: Option<Box<dyn Fn() -> Rows + Send + Sync>>,
    /// These are to get the stamp.
    keys: Vec<String>,
}

impl Stamping {
    pub fn new(stamp: Stamp, log: Arc<Frontier>, ordered: Arc<Ordered>) -> Self {
        Self { stamp, log, ordered, newest_rows: None, keys: Vec::new() }
    }

    pub(crate) fn beside(self, newest_rows: impl Fn() -> Rows + Send + Sync + 'static) -> Self {
        Self { newest_rows: Some(Box::new(newest_rows)), ..self }
    }
}

impl Rows {
    /// The last commit that named `key` [in order](Txn::in_order), or any of the owner's if it is empty.
    pub fn last_in_order(&self, owner: &str, key: &[&str]) -> Option<CommitNo> {
        match key {
            [] => STAMPS.scan(self, (owner,)).map(|row| row.commit).max(),
            _ => STAMPS.stamp(self, (owner, &key.join("\0"))),
        }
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

    /// Ends a command. One that is ordered by key, and has written without naming any, is its own key.
    pub(crate) fn keep_order_of<C: Command>(&mut self) -> Result<()> {
        let is_unchecked = self.stamping.as_ref().is_some_and(|it| it.keys.is_empty());
        match C::ORDER == Order::ByKey && is_unchecked && self.wrote() {
            true => self.in_order(&[C::NAME]),
            false => Ok(()),
        }
    }

    /// Refuses as [`Self::in_order`] does, but leaves no stamp.
    pub fn check_order(&self, key: &[&str]) -> Result<()> {
        let Some(Stamping { stamp, log, .. }) = &self.stamping else { return Ok(()) };
        stamp.require_within(log)?;
        let (written, last) = STAMPS.stamped(self, (&*self.owner, &key.join("\0"))).unzip();
        stamp.require_after(last, || self.position_of(written?))
    }

    /// Refuses a command whose stamp is from a history that the log has lost.
    pub fn check_era(&self) -> Result<()> {
        self.stamping.as_ref().map_or(Ok(()), |it| it.stamp.require_within(&it.log))
    }

    /// Whether what followed `commit` may have been lost. Only a stamped command can tell.
    pub fn may_have_lost_after(&self, commit: CommitNo) -> bool {
        let known = self.stamping.as_ref().zip(self.position_of(commit));
        known.is_some_and(|(stamping, position)| stamping.log.may_have_lost_after(position))
    }

    /// The same, but a forcing counts only if some disk showed a loss.
    pub fn has_sign_of_loss_after(&self, commit: CommitNo) -> bool {
        let known = self.stamping.as_ref().zip(self.position_of(commit));
        known.is_some_and(|(stamping, position)| position < stamping.log.last_sign_of_loss())
    }

    fn position_of(&self, commit: CommitNo) -> Option<Position> {
        let Stamping { ordered, newest_rows, .. } = self.stamping.as_ref()?;
        let unrecorded = ordered.unrecorded.iter().find(|it| it.0 == commit).map(|it| it.1);
        let recorded_since = || {
            let rows = newest_rows.as_ref().filter(|_| commit <= ordered.commit)?;
            positions::of(&rows(), commit)
        };
        positions::of(self, commit).or(unrecorded).or_else(recorded_since)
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
