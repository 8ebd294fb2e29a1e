//! Keeps two clusters from writing to one archive, and shows each the other.
//!
//! The writer renews a *claim* in the archive, even while it is idle. It names the writer's run, and how
//! far its log has come. A rehearsal never looks at it. Any other cluster [judges](Claim::judge) it:
//!
//! | The claim | The cluster |
//! |---|---|
//! | Has a lower or a higher mandate | Takes it, or yields for good |
//! | Is of its own run, or of its own history before a restart | Takes it |
//! | Was taken from it by a younger run | Takes it back |
//! | Shows history that it has lost unawares | Waits for an operator |
//! | Is any other | Watches it. It yields for good if that is renewed, and otherwise takes it |
//!
//! No two clocks are compared.

use std::{convert::Infallible, time::Duration};

use anyhow::{Result, bail};
use halyard_cluster::{Cluster, calls::ReportLoss, outlet::Acting};
use halyard_model::{Frontier, ReignKind};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Objects,
    objects::{Reserve, sealed, unless_damaged},
    standing::{Mandate, Record, Standing, Warden, held_back},
    verdict::{Claim, Verdict, Writer},
};

const CLAIM: &str = "claim";
/// Where release 0.4.0 notes the epochs that it takes for rehearsals.
const REHEARSALS: &str = "rehearsals";
const RENEW_EVERY: Duration = Duration::from_secs(3);
/// Long enough for the other's log to elect a new leader.
const WATCH_FOR: Duration = Duration::from_secs(20);
/// A single one may be the last write of a cluster that has ended.
const RENEWALS_OF_THE_LIVING: u32 = 2;
pub const WATCHING: &str =
    "this cluster is watching the archive for 20 s, to see whether another is the server";
const WENT_BACK: &str = "the archive has later history than this cluster, whose disks have gone \
                         back or been replaced. `restore --archive` brings that history back";

/// Lasts for as long as one node leads the log.
pub struct Claimant<'a> {
    objects: &'a Objects,
    cluster: &'a Cluster,
    warden: &'a Warden,
    state: Mutex<State>,
    /// Held from reading the claim to writing it.
    last_written: tokio::sync::Mutex<Option<Claim>>,
}

#[derive(Clone, Copy)]
enum State {
    Unknown,
    /// It is this cluster's, though a full disk may keep it from saying so.
    Entitled,
    Holding(Claim),
    Watching {
        claim: Claim,
        since: Instant,
        renewals: u32,
    },
}

fn watch_for() -> Duration {
    fail::fail_point!("archive.takes_over_at_once", |_| Duration::ZERO);
    WATCH_FOR
}

impl Objects {
    pub(crate) async fn claim(&self) -> Result<Option<Claim>> {
        let found = self.find(CLAIM, None).await?;
        Ok(found.map(|claim| serde_json::from_slice(&claim)).transpose()?)
    }
}

impl<'a> Claimant<'a> {
    pub fn new(objects: &'a Objects, cluster: &'a Cluster, warden: &'a Warden) -> Self {
        let (state, last_written) = (Mutex::new(State::Unknown), None.into());
        Self { objects, cluster, warden, state, last_written }
    }

    pub fn is_entitled(&self) -> bool {
        matches!(*self.state.lock(), State::Entitled | State::Holding(_))
    }

    /// Whether it is held in the epoch of `log`. If so, the next renewal tells how far that has come.
    pub fn holds_at(&self, log: &Frontier) -> bool {
        match &mut *self.state.lock() {
            State::Holding(Claim { epoch, writer: Some(it), .. }) if *epoch == log.epoch => {
                (it.era, it.position) = (log.era(), log.position);
                true
            }
            _ => false,
        }
    }

    async fn write(&self, claim: Claim) -> Result<Claim> {
        let writer = claim.writer.map(|it| Writer { run: self.warden.run(), ..it });
        let claim = Claim { random: rand::random(), writer, ..claim };
        self.objects
            .put(CLAIM, sealed(vec![serde_json::to_vec(&claim)?.into()]), Reserve::NONE)
            .await?;
        Ok(claim)
    }

    /// Fails, with the reason, while this cluster may not write.
    pub async fn take(&self, record: &Record) -> Result<()> {
        let mut last_written = self.last_written.lock().await;
        // A failure to read starts the watch again.
        let before = std::mem::replace(&mut *self.state.lock(), State::Unknown);
        let found = unless_damaged(self.objects.claim().await)?;
        // Afterwards, so that it has all that a claim of this cluster names.
        let log = &*self.cluster.frontier().await?;
        let found = found.unwrap_or(Some(Claim { epoch: log.epoch, random: 0, writer: None }));
        let is_rival = |it: Claim| it.random != 0 && last_written.is_some_and(|own| own != it);
        let judge = |it: Claim| it.judge(log, record, self.warden.run(), is_rival(it));
        let mut verdict = found.map_or(Verdict::Take, judge);
        if self.is_noted_as_rehearsal(log, record).await? {
            verdict = Verdict::Yield;
        }
        if let (Some(claim), Verdict::Watch | Verdict::WentBack) = (found, verdict) {
            verdict = self.watch(before, claim, verdict);
        }
        let theirs = found.and_then(|claim| claim.writer);
        match verdict {
            Verdict::Take => self.warden.note_by_archive(Acting::AsServer),
            Verdict::Watch => {
                self.warden.note_by_archive(held_back(WATCHING));
                bail!("it is watching whether another cluster still writes to {}", self.objects);
            }
            Verdict::WentBack => {
                // First, since a worker that starts serves nobody until it has heard the verdict.
                if let Some(Writer { era, position, .. }) = theirs {
                    let report = self.cluster.report_loss(ReportLoss { era, position });
                    drop(timeout(RENEW_EVERY, report).await);
                }
                self.warden.note_by_archive(held_back(WENT_BACK));
                bail!("{} has history that this cluster lacks", self.objects);
            }
            Verdict::Yield => {
                self.warden.change(record, |it| it.standing = Standing::Displaced).await?;
                bail!("another cluster writes to {}", self.objects);
            }
        }
        // Its disks may yet be exchanged for newer ones, which lack this reign.
        if log.reign_kind != ReignKind::Ordinary {
            bail!(crate::rounds::UNPROVEN);
        }
        *self.state.lock() = State::Entitled;
        let mandate = match (record.mandate, theirs.map_or(0, |it| it.mandate)) {
            (Mandate::Number(number), _) | (Mandate::Inherited, number) => number,
            (Mandate::New, number) => number + 1,
        };
        let (run, era, position) = (self.warden.run(), log.era(), log.position);
        let writer = Some(Writer { run, mandate, era, position });
        let claim = self.write(Claim { epoch: log.epoch, random: 0, writer }).await?;
        *last_written = Some(claim);
        self.warden.note_claim_held();
        let confirm = |it: &mut Record| {
            (it.standing, it.mandate) = (Standing::Server, Mandate::Number(mandate));
        };
        self.warden.change(record, confirm).await?;
        *self.state.lock() = State::Holding(claim);
        Ok(())
    }

    /// An operator's word outranks such a note.
    async fn is_noted_as_rehearsal(&self, log: &Frontier, record: &Record) -> Result<bool> {
        let note = format!("{REHEARSALS}/{:016x}", log.epoch.0);
        let is_noted = self.objects.find(&note, None).await?.is_some();
        if is_noted && record.mandate == Mandate::New {
            return self.objects.delete(&note).await.map(|()| false);
        }
        Ok(is_noted)
    }

    fn watch(&self, before: State, claim: Claim, verdict: Verdict) -> Verdict {
        let (since, renewals) = match before {
            State::Watching { claim: last, since, renewals } if last == claim => (since, renewals),
            State::Watching { claim: last, renewals, .. } if last.run() == claim.run() => {
                (Instant::now(), renewals + 1)
            }
            _ => (Instant::now(), 0),
        };
        *self.state.lock() = State::Watching { claim, since, renewals };
        match verdict {
            _ if renewals >= RENEWALS_OF_THE_LIVING => Verdict::Yield,
            Verdict::Watch if since.elapsed() >= watch_for() => Verdict::Take,
            _ => verdict,
        }
    }

    /// Apart from the rounds, which may be slow or fail. In any doubt, the next round takes it anew.
    pub async fn renew(&self) -> Infallible {
        loop {
            sleep(RENEW_EVERY).await;
            let mut last_written = self.last_written.lock().await;
            let State::Holding(next) = *self.state.lock() else { continue };
            if self.objects.claim().await.is_ok_and(|found| found == *last_written)
                && let Ok(claim) = self.write(next).await
            {
                *last_written = Some(claim);
            } else {
                self.doubt();
            }
        }
    }

    /// Another cluster may have taken it meanwhile.
    pub fn doubt(&self) {
        *self.state.lock() = State::Unknown;
    }
}
