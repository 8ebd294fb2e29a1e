//! What a cluster makes of the [claim](crate::claim) that it finds. No IO happens here.

use std::time::Duration;

use halyard_model::{Epoch, Era, Frontier, Position};
use serde::{Deserialize, Serialize};

use crate::standing::{Mandate, Record, Run, Standing};

/// More than the age in a living cluster's claim is behind.
const CLEARLY_OLDER: Duration = Duration::from_secs(5);
/// A cluster of release 0.4.0 gives no age. Had it been there first, it would have shown by then.
const UNTOLD_AGE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub epoch: Epoch,
    /// New with each renewal.
    pub random: u64,
    /// Release 0.4.0 writes none, and passes over it.
    pub writer: Option<Writer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Writer {
    pub run: Run,
    pub mandate: u64,
    /// How far its log had come.
    pub era: Era,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Take,
    /// Take it if it is not renewed.
    Watch,
    /// The archive has history that this cluster lacks, and nobody has said that it may.
    WentBack,
    Yield,
}

impl Claim {
    pub fn run(&self) -> Option<u64> {
        self.writer.map(|it| it.run.id)
    }

    fn is_in(&self, log: &Frontier) -> bool {
        let has = |it: Writer| it.position <= log.position && log.admits(it.era, it.position);
        self.epoch == log.epoch && self.writer.is_none_or(has)
    }

    /// It `is_rival` if it was written over this leader's own.
    pub fn judge(&self, log: &Frontier, record: &Record, run: Run, is_rival: bool) -> Verdict {
        match (record.mandate, self.writer) {
            (Mandate::New, _) => return Verdict::Take,
            (Mandate::Number(ours), Some(it)) if ours > it.mandate => return Verdict::Take,
            (Mandate::Number(ours), Some(it)) if ours < it.mandate => return Verdict::Yield,
            _ => {}
        }
        let is_replaced = log.replaced.contains(&self.epoch);
        let age = self.writer.map_or(UNTOLD_AGE, |it| it.run.age);
        let may_be_ahead = run.has_held_claim || is_replaced || self.writer.is_none();
        if self.run() == Some(run.id) {
            // Only a snapshot of memory takes a run back.
            if self.is_in(log) || is_replaced { Verdict::Take } else { Verdict::WentBack }
        } else if record.standing != Standing::Server {
            // A restore or a copy is known to be old. Disks that have only moved must lack nothing.
            let may_lack = may_be_ahead || record.mandate == Mandate::Inherited;
            if may_lack || self.is_in(log) { Verdict::Watch } else { Verdict::WentBack }
        } else if (self.is_in(log) && !is_rival)
            || (run.has_held_claim && run.age > age + CLEARLY_OLDER)
        {
            Verdict::Take
        } else if may_be_ahead {
            Verdict::Watch
        } else {
            Verdict::WentBack
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    fn run(id: u64, age_s: u64, has_held_claim: bool) -> Run {
        Run { id, age: Duration::from_secs(age_s), has_held_claim }
    }

    /// The log is at position 10. The claim has mandate 1, and is of run 1, which is 100 s old.
    fn judge(
        position: u64,
        standing: Standing,
        mandate: u64,
        ours: Run,
        is_rival: bool,
    ) -> Verdict {
        let log =
            Frontier { position: Position(10), ..Frontier::new(Epoch(7), Default::default()) };
        let (era, position) = (log.era(), Position(position));
        let writer = Some(Writer { run: run(1, 100, true), mandate: 1, era, position });
        let record = Record { standing, mandate: Mandate::Number(mandate), ..Record::default() };
        Claim { epoch: log.epoch, random: 0, writer }.judge(&log, &record, ours, is_rival)
    }

    #[test]
    fn a_start_goes_on_at_once_only_on_its_own_disks_with_all_their_history() {
        assert_eq!(judge(10, Standing::Server, 1, run(2, 0, false), false), Take);
        assert_eq!(judge(10, Standing::Heir, 1, run(2, 0, false), false), Watch);
        assert_eq!(judge(11, Standing::Heir, 1, run(2, 0, false), false), WentBack);
        assert_eq!(judge(11, Standing::Server, 1, run(2, 900, false), false), WentBack);
        assert_eq!(judge(11, Standing::Server, 1, run(1, 50, true), true), WentBack);
    }

    #[test]
    fn of_two_that_run_the_operators_choice_wins_and_otherwise_the_older() {
        assert_eq!(judge(11, Standing::Server, 1, run(2, 900, true), true), Take);
        assert_eq!(judge(10, Standing::Server, 1, run(2, 30, true), true), Watch);
        assert_eq!(judge(11, Standing::Server, 2, run(2, 30, true), true), Take);
        assert_eq!(judge(10, Standing::Server, 0, run(2, 900, true), true), Yield);
    }
}
