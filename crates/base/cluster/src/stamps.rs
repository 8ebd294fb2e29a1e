//! Carries a request's or a job's [`Stamp`] to every write that it makes.

use halyard_model::Result;
use halyard_protocol::{Command, Disorder, Stamp};

use crate::Cluster;

tokio::task_local! {
    static STAMP: Option<Stamp>;
}

/// Gives `stamp` to the writes that `work` makes in its own task.
pub fn stamped<F: Future>(stamp: Option<Stamp>, work: F) -> impl Future<Output = F::Output> {
    STAMP.scope(stamp, work)
}

pub fn current() -> Option<Stamp> {
    STAMP.try_get().ok().flatten()
}

/// Whether this task has chosen a stamp, or to have none.
pub(crate) fn is_chosen() -> bool {
    STAMP.try_get().is_ok()
}

impl Cluster {
    /// Stamps a write as of now. Its caller is still waiting, so it is repeated if it loses a race.
    pub(crate) async fn stamp_and_have_decided<C: Command>(&self, command: &C) -> Result<C::Reply> {
        let mut rounds = 1..Disorder::MAX_ROUNDS;
        loop {
            let stamp = Stamp::of_request(&*self.frontier().await?);
            match stamped(Some(stamp), self.have_decided(command, None)).await?.reply {
                Err(error) if Disorder::of(&error).is_some() && rounds.next().is_some() => {}
                reply => return reply,
            }
        }
    }
}
