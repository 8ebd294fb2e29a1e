//! Orders writes to one key, however late they reach their partition.
//!
//! A worker stamps a request with a position that it has fenced, and only then checks that the
//! client is still connected. So whatever the client sends after hanging up gets that position or a
//! later one, and a write with a higher position cannot be one that was given up on earlier.

use std::sync::{
    LazyLock,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use halyard_model::{CommitNo, Epoch, Error, Frontier, Position, Result};
use ruma::MilliSecondsSinceUnixEpoch;
use serde::{Deserialize, Serialize};

const OVERTAKEN: &str = "ORG_HALYARD_OVERTAKEN";
const TIED: &str = "ORG_HALYARD_TIED";

/// Part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    position: Position,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Origin {
    /// Comes before every request that saw its position.
    Job,
    /// The time never lets a write through. It only picks between the two kinds of [`Disorder`].
    Request { epoch: Epoch, process: u64, count: u64, ms: u64 },
    /// The client had hung up already, so what it has written since is unknown.
    Abandoned,
}

/// Why a write was refused for its stamp. With a new one it may succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disorder {
    /// By all signs the key's last write was sent after this one.
    Overtaken,
    /// It seems to have been sent before this one, but nothing proves that.
    Tied,
}

impl Disorder {
    pub fn of(error: &Error) -> Option<Self> {
        match error {
            Error::Refused { code, .. } if code == OVERTAKEN => Some(Self::Overtaken),
            Error::Refused { code, .. } if code == TIED => Some(Self::Tied),
            _ => None,
        }
    }
}

impl Stamp {
    pub const ABANDONED: Self = Self { position: Position(0), origin: Origin::Abandoned };

    /// For the writes that carry a commit at `position` to other partitions.
    pub fn of_job(position: Position) -> Self {
        Self { position, origin: Origin::Job }
    }

    /// For a key that only one partition's jobs write, whose commits' numbers order them as well
    /// as their positions would.
    pub fn of_commit(commit: CommitNo) -> Self {
        Self::of_job(Position(commit.0))
    }

    /// `fenced` must have passed the fence since the request arrived.
    pub fn of_request(fenced: &Frontier) -> Self {
        static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let (process, count) = (*PROCESS, COUNT.fetch_add(1, SeqCst));
        let ms = MilliSecondsSinceUnixEpoch::now().get().into();
        let origin = Origin::Request { epoch: fenced.epoch, process, count, ms };
        Self { position: fenced.position, origin }
    }

    /// Passes if the key's `last` write certainly was not sent after this one was given up on.
    pub fn require_after(self, last: Option<Self>) -> Result<()> {
        let refuse = |code| Err(Error::refused(503, code, "A later write may have set this value"));
        let Self { position, origin } = last.unwrap_or(Self::of_job(Position(0)));
        match (self.origin, origin) {
            (Origin::Abandoned, _) => refuse(OVERTAKEN),
            _ if self.position > position => Ok(()),
            // A forced recovery may give out positions again.
            (Origin::Request { epoch, .. }, Origin::Request { epoch: other, .. })
                if epoch != other =>
            {
                Ok(())
            }
            _ if self.position < position => refuse(OVERTAKEN),
            (_, Origin::Job) => Ok(()),
            (
                Origin::Request { process, count, .. },
                Origin::Request { process: other, count: counted, .. },
            ) if process == other => (count >= counted).then_some(()).map_or(refuse(OVERTAKEN), Ok),
            (Origin::Request { ms, .. }, Origin::Request { ms: other, .. }) if ms >= other => {
                refuse(TIED)
            }
            _ => refuse(OVERTAKEN),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Disorder::*, *};

    fn request(position: u64, process: u64, count: u64, ms: u64) -> Stamp {
        let origin = Origin::Request { epoch: Epoch(1), process, count, ms };
        Stamp { position: Position(position), origin }
    }

    #[test]
    fn a_write_passes_only_on_proof_and_no_clock_is_one() {
        let (last, job) = (request(5, 1, 10, 100), |at| Stamp::of_job(Position(at)));
        let cases = [
            (request(6, 2, 0, 0), last, None),
            (request(4, 1, 11, 999), last, Some(Overtaken)),
            (request(5, 1, 11, 0), last, None),
            (last, last, None),
            (request(5, 1, 9, 999), last, Some(Overtaken)),
            (request(5, 2, 11, 999), last, Some(Tied)),
            (request(5, 2, 11, 0), last, Some(Overtaken)),
            (Stamp::ABANDONED, job(0), Some(Overtaken)),
            (job(6), last, None),
            (job(5), last, Some(Overtaken)),
            (last, job(5), None),
            (last, job(6), Some(Overtaken)),
            (job(4), job(5), Some(Overtaken)),
        ];
        for (stamp, last, due) in cases {
            let found = stamp.require_after(Some(last)).err().map(|error| Disorder::of(&error));
            assert_eq!(found, due.map(Some), "{stamp:?} after {last:?}");
        }
    }
}
