//! Orders writes to one key, however late they reach their partition.
//!
//! A worker stamps a request with a position that it has fenced, and only then checks that the
//! client is still connected. So whatever the client sends after hanging up gets that position or a
//! later one, and a write with a higher position cannot be one that was given up on earlier.
//!
//! A log that has lost history gives out positions again. So a stamp names its era, and counts only
//! while the log [admits](Frontier::admits) that.

use std::sync::{
    LazyLock,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use halyard_model::{CommitNo, Era, Error, Frontier, Position, Result};
use serde::{Deserialize, Serialize};

const OVERTAKEN: &str = "ORG_HALYARD_OVERTAKEN";

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    position: Position,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Origin {
    /// A job's that names no era. It is only read from rows.
    BareJob,
    /// Earlier releases kept their clock in `ms`. Nothing reads it.
    Request { era: Era, process: u64, count: u64, ms: u64 },
    /// The client had hung up already, so what it has written since is unknown.
    Abandoned,
    /// Comes before every request that saw its position. The job knew the log as far as `seen`.
    Job { era: Era, seen: Position },
}

/// Why a write was refused for its stamp. With a new one it may succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disorder {
    /// The key's last write may have been sent after this one.
    Overtaken,
}

impl Disorder {
    /// How often a write is tried. In each round one of the competing ones wins.
    pub const MAX_ROUNDS: usize = 64;

    pub fn of(error: &Error) -> Option<Self> {
        matches!(error, Error::Refused { code, .. } if code == OVERTAKEN).then_some(Self::Overtaken)
    }

    pub fn refuse(self) -> Result<()> {
        Err(Error::refused(503, OVERTAKEN, "A later write may have set this value"))
    }
}

impl Stamp {
    pub const ABANDONED: Self = Self { position: Position(0), origin: Origin::Abandoned };

    /// For the writes that carry a commit at `position` to other partitions. The job read that
    /// commit as of `seen`.
    pub fn of_job(position: Position, seen: &Frontier) -> Self {
        Self { position, origin: Origin::Job { era: seen.era(), seen: seen.position } }
    }

    /// For a key that only one partition's jobs write, whose commits' numbers order them as well
    /// as their positions would.
    pub fn of_commit(commit: CommitNo, seen: &Frontier) -> Self {
        Self::of_job(Position(commit.0), seen)
    }

    /// `fenced` must have passed the fence since the request arrived.
    pub fn of_request(fenced: &Frontier) -> Self {
        static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let (process, count) = (*PROCESS, COUNT.fetch_add(1, SeqCst));
        let origin = Origin::Request { era: fenced.era(), process, count, ms: 0 };
        Self { position: fenced.position, origin }
    }

    /// The point of the log's history on which this stamp rests.
    pub fn seen(self) -> Option<(Era, Position)> {
        match self.origin {
            Origin::Request { era, .. } => Some((era, self.position)),
            Origin::Job { era, seen } => Some((era, seen)),
            Origin::BareJob | Origin::Abandoned => None,
        }
    }

    /// Passes if the stamp was taken in the history of `log`. No other can be compared.
    pub fn require_within(self, log: &Frontier) -> Result<()> {
        match self.origin {
            _ if self.seen().is_none_or(|(era, position)| log.admits(era, position)) => Ok(()),
            // A job that is refused is dropped, and this one must run again.
            Origin::Job { .. } => Err(Error::unavailable("the job began in another era")),
            _ => Disorder::Overtaken.refuse(),
        }
    }

    /// Passes if the key's `last` write certainly was not sent after this one was given up on.
    /// `landed` gives the position of that write's commit, if it is known.
    pub fn require_after(
        self,
        last: Option<Self>,
        landed: impl FnOnce() -> Option<Position>,
    ) -> Result<()> {
        let Self { position, origin } =
            last.unwrap_or(Self { position: Position(0), origin: Origin::BareJob });
        match (self.origin, origin) {
            (Origin::Abandoned, _) => Disorder::Overtaken.refuse(),
            _ if self.position > position => Ok(()),
            // A commit lies before its own stamp only if the log lost both, and ordered it again.
            _ if landed().is_some_and(|landed| self.position >= landed) => Ok(()),
            _ if self.position < position => Disorder::Overtaken.refuse(),
            (_, Origin::Job { .. } | Origin::BareJob) => Ok(()),
            (
                Origin::Request { process, count, .. },
                Origin::Request { process: other, count: counted, .. },
            ) if process == other && count >= counted => Ok(()),
            _ => Disorder::Overtaken.refuse(),
        }
    }
}

#[cfg(test)]
mod tests {
    use halyard_model::Epoch;

    use super::{Disorder::*, *};

    fn request(position: u64, process: u64, count: u64, ms: u64) -> Stamp {
        let origin = Origin::Request { era: Era(1), process, count, ms };
        Stamp { position: Position(position), origin }
    }

    #[test]
    fn a_write_passes_only_on_proof_and_no_clock_is_one() {
        let log = Frontier::new(Epoch(1), Default::default());
        let (last, job) = (request(5, 1, 10, 100), |at| Stamp::of_job(Position(at), &log));
        let cases = [
            (request(6, 2, 0, 0), last, None),
            (request(4, 1, 11, 999), last, Some(Overtaken)),
            (request(5, 1, 11, 0), last, None),
            (last, last, None),
            (request(5, 1, 9, 999), last, Some(Overtaken)),
            (request(5, 2, 11, 999), last, Some(Overtaken)),
            (request(5, 2, 11, 0), last, Some(Overtaken)),
            (Stamp::ABANDONED, job(0), Some(Overtaken)),
            (job(6), last, None),
            (job(5), last, Some(Overtaken)),
            (last, job(5), None),
            (last, job(6), Some(Overtaken)),
            (job(4), job(5), Some(Overtaken)),
        ];
        for (stamp, last, due) in cases {
            let found = stamp.require_after(Some(last), || Some(Position(7))).err();
            let found = found.map(|error| Disorder::of(&error));
            assert_eq!(found, due.map(Some), "{stamp:?} after {last:?}");
        }
    }
}
