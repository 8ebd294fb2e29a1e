//! The runbook's procedures, carried out step by step under load.

use std::{slice::from_ref, time::Duration};

use anyhow::{Result, ensure};
use itertools::Itertools;
use rand::{RngExt, seq::IndexedRandom};
use tokio::time::{sleep, timeout};

use crate::{
    CALM, COPY_AGES, Session,
    record::{Micros, NEVER, Outage, Severity, Span},
    schedule::{Episode, Kind, Ordeal, Role},
};

/// Long enough for the map to show a stopped node as down.
const UNTIL_DOWN: Duration = Duration::from_secs(4);
/// Less than it takes for a node's replicas to be rebuilt elsewhere.
const WITHOUT_QUORUM: Duration = Duration::from_secs(12);
const STALLS: [Kind; 2] = [Kind::Pause, Kind::Isolate];
/// For when no node is lost. Otherwise a restart leaves groups waiting for an operator.
const ANY_FAULT: [Kind; 4] = [Kind::Kill, Kind::CrashAll, Kind::Pause, Kind::Isolate];
const FORCE: [&str; 2] = ["force-recovery", "--accept-lost-writes"];

impl Session {
    /// Consecutive seeds take each main procedure in turn. The seed also chooses the nodes.
    pub(crate) async fn drill(&mut self, seed: usize) -> Result<()> {
        let is_main = matches!(self.ordeal, Ordeal::Drill | Ordeal::Meddled);
        let nth = if is_main { seed / 4 } else { seed };
        let (role, rank) = ([Role::Store, Role::Log][nth % 2], nth / 2);
        match (self.ordeal, seed % 4) {
            (Ordeal::Grow, _) => self.grow().await,
            (Ordeal::Outgrow, _) => self.outgrow().await,
            (Ordeal::ForceOld, _) => self.force_with_old_disk(role, rank).await,
            (Ordeal::OneDead, _) => self.go_on_with_one_dead(seed).await,
            (Ordeal::Staggered, _) => self.stagger(seed).await,
            (Ordeal::Overload, _) => self.overload().await,
            (Ordeal::Trimmed, _) => self.outlast_the_logs(nth).await,
            (Ordeal::NoQuorum, _) => self.lose_quorum(nth).await,
            (Ordeal::Move, _) => self.back_up_and_restore().await,
            (Ordeal::Return, _) => self.force_recovery(role, rank).await,
            (Ordeal::Upgrade | Ordeal::Balanced, _) | (_, 0) => self.restart_all(nth).await,
            (_, 1) => self.replace(role, rank).await,
            (_, 2) => self.back_up_and_restore().await,
            _ => self.force_recovery(role, rank).await,
        }
    }

    /// If this drill is meddled with, a log node or a store has one of these faults for a moment.
    async fn meddle(&mut self, kinds: &[Kind]) -> Result<()> {
        if self.ordeal != Ordeal::Meddled {
            return Ok(());
        }
        let rng = &mut self.rng;
        let kind = *kinds.choose(rng).expect("there are kinds");
        let role = if rng.random() { Role::Log } else { Role::Store };
        let lasts = Duration::from_millis(rng.random_range(200..2000));
        let episode = Episode::of(kind, role, rng.random_range(0..4), lasts);
        sleep(Duration::from_millis(1 << rng.random_range(3..10))).await;
        let start = self.workload.now();
        let name = self.rig.inflict(&episode).await?;
        sleep(lasts).await;
        self.note(name, Severity::Beyond, start);
        self.rig.repair().await
    }

    /// Meanwhile, clients retry notes that thousands of later ones have buried.
    async fn restart_all(&mut self, first: usize) -> Result<()> {
        self.workload.bury_notes().await;
        let mut nodes = self.rig.members();
        let first = first % nodes.len();
        nodes.rotate_left(first);
        for (name, role) in nodes {
            let start = self.workload.now();
            self.rig.node(&name).terminate().await?;
            self.rig.upgrade(&name)?;
            self.meddle(&STALLS).await?;
            self.rig.until_in_order().await?;
            let severity =
                if role == Role::Sync { Severity::WorkerStops } else { Severity::Planned };
            self.note(format!("Restart {name}"), severity, start);
        }
        Ok(())
    }

    /// Replaces one node that works, and then one that is gone for good.
    async fn replace(&mut self, role: Role, rank: usize) -> Result<()> {
        let start = self.workload.now();
        let old = self.rig.pick(role, rank);
        self.rig.add(role)?;
        self.meddle(&ANY_FAULT).await?;
        self.rig.until_in_order().await?;
        self.rig.admin(&["drain", &old]).await?;
        self.meddle(&ANY_FAULT).await?;
        self.rig.until_in_order().await?;
        self.rig.node(&old).terminate().await?;
        self.rig.remove(from_ref(&old)).await?;
        self.note(format!("Replace {old}"), Severity::Planned, start);

        let start = self.workload.now();
        let lost = self.rig.pick(role, rank);
        self.rig.node(&lost).lose().await?;
        self.rig.add(role)?;
        self.meddle(&STALLS).await?;
        self.rig.remove(from_ref(&lost)).await?;
        self.note(format!("Lose {lost}"), Severity::Death, start);
        Ok(())
    }

    pub(crate) async fn back_up_and_restore(&mut self) -> Result<()> {
        let start = self.workload.now();
        let attempt = tokio::spawn(self.rig.admin(&["backup", "backup"]));
        self.meddle(&ANY_FAULT).await?;
        let (mut folder, outcome) = ("backup", attempt.await?);
        if outcome.is_err() && self.ordeal == Ordeal::Meddled {
            ensure!(self.rig.admin(&["verify", folder]).await.is_err(), "a failed backup verifies");
            self.rig.until_in_order().await?;
            folder = "second-backup";
            self.rig.admin(&["backup", folder]).await?;
        } else {
            outcome?;
        }
        let backup = self.note("Back up".into(), Severity::Single, start);
        self.rig.admin(&["verify", folder]).await?;
        if self.ordeal == Ordeal::Meddled {
            self.rig.until_in_order().await?;
            self.note("Recover".into(), Severity::Beyond, backup.end);
        }
        sleep(CALM).await;

        self.workload.suspend(backup, true).await;
        let start = self.workload.now();
        if self.ordeal == Ordeal::Staggered {
            self.rig.restore(folder, false).await?;
            self.start_in_turn(&[Role::Log, Role::Store]).await?;
        } else {
            self.rig.kill_all().await?;
            self.rig.restore(folder, self.ordeal == Ordeal::Move).await?;
            self.rig.start_all()?;
        }
        self.meddle(&ANY_FAULT).await?;
        self.rig.until_in_order().await?;
        self.note("Restore".into(), Severity::NewEpoch, start);
        self.workload.resume();
        sleep(CALM).await;
        Ok(())
    }

    /// A log node is gone for good, and the two others crash, which ends their pledges. Partitions need
    /// forcing only without the log, so for them the same happens to two stores as well.
    async fn force_recovery(&mut self, role: Role, rank: usize) -> Result<()> {
        let start = self.workload.now();
        let pick = |rank| [Role::Log, role].map(|it| self.rig.pick(it, rank)).into_iter().dedup();
        let [lost, mut second] = [rank, rank + 1].map(|rank| pick(rank).collect_vec());
        second.push(self.rig.pick(Role::Log, rank + 2));
        for name in &lost {
            self.rig.node(name).lose().await?;
        }
        sleep(UNTIL_DOWN).await;
        for name in &second {
            self.rig.node(name).kill().await?;
        }
        self.rig.repair().await?;
        // The store opens its replicas, and so waits too, only if it got a map before the log fell silent.
        self.rig.until_waiting_for(&lost[..1]).await?;
        self.note(format!("Lose {lost:?} and restart {second:?}"), Severity::Beyond, start);
        let start = self.force().await?;
        self.rebuild(&lost, role, start).await
    }

    /// A group goes on with an old disk and the replicas that were cut off, so it loses writes.
    pub(crate) async fn force_with_old_disk(&mut self, role: Role, rank: usize) -> Result<()> {
        let start = self.workload.now();
        let logs = self.rig.members().into_iter().filter(|(_, role)| *role == Role::Log).count();
        let minority = if role == Role::Log { logs / 2 } else { 1 };
        let pick = |next| self.rig.pick(role, rank + next);
        let (old, others) = (pick(0), Vec::from_iter((1..=2 * minority).map(pick)));
        let (behind, lost) = others.split_at(minority);
        self.rig.node(&old).copy_disk().await?;
        sleep(COPY_AGES).await;
        for name in behind {
            self.rig.node(name).kill().await?;
        }
        sleep(CALM).await;
        self.workload.suspend(Span { start, end: NEVER }, false).await;
        for name in lost {
            self.rig.node(name).lose().await?;
        }
        self.rig.node(&old).roll_back().await?;
        self.rig.repair().await?;
        self.rig.until_waiting_for(lost).await?;
        self.note(format!("Lose {lost:?} and roll {old} back"), Severity::Beyond, start);
        let start = self.force().await?;
        self.workload.resume();
        self.rebuild(lost, role, start).await
    }

    /// Returns when it was done. If it is meddled with, the command is killed and run again.
    async fn force(&mut self) -> Result<Micros> {
        let start = self.workload.now();
        let patience = match self.ordeal {
            Ordeal::Meddled => Duration::from_millis(self.rng.random_range(500..3000)),
            _ => Duration::MAX,
        };
        match timeout(patience, self.rig.admin(&FORCE)).await {
            Ok(outcome) => outcome?,
            Err(_) => self.rig.admin(&FORCE).await?,
        }
        Ok(self.note("Force recovery".into(), Severity::NewEpoch, start).end)
    }

    async fn rebuild(&mut self, lost: &[String], role: Role, start: Micros) -> Result<()> {
        if self.ordeal == Ordeal::Return {
            sleep(CALM).await;
            for name in lost {
                self.rig.node(name).may_exit = true;
                self.rig.node(name).start()?;
            }
            self.rig.until_in_order().await?;
            self.note(format!("{lost:?} return"), Severity::Beyond, start);
            // Now its copies are needed.
            let rank = (0..).find(|&rank| !lost.contains(&self.rig.pick(role, rank))).unwrap_or(0);
            return self.suffer(&Episode::of(Kind::Kill, role, rank, CALM)).await;
        }
        for name in lost {
            let role = self.rig.node(name).role;
            self.rig.add(role)?;
        }
        self.meddle(&STALLS).await?;
        self.rig.remove(lost).await?;
        self.note(format!("Rebuild {lost:?}"), Severity::Beyond, start);
        Ok(())
    }

    async fn grow(&mut self) -> Result<()> {
        let start = self.workload.now();
        self.rig.grow(3).await?;
        sleep(CALM).await;
        self.rig.wipe_first_of_grown().await?;
        sleep(CALM).await;
        self.note("Grow, and wipe the first node".into(), Severity::Beyond, start);
        Ok(())
    }

    /// The log stalls under the flood, so that every queue fills.
    async fn overload(&mut self) -> Result<()> {
        let (start, flood) = (self.workload.now(), tokio::spawn(self.workload.flood()));
        sleep(CALM).await;
        self.suffer(&Episode::of(Kind::Pause, Role::Log, 0, CALM)).await?;
        let refused = flood.await?;
        sleep(CALM).await;
        self.note(format!("A flood, of which {refused} got 429"), Severity::Beyond, start);
        Ok(())
    }

    /// The worker wakes behind the log's tail, and with requests that are minutes old.
    async fn outlast_the_logs(&mut self, rank: usize) -> Result<()> {
        let start = self.workload.now();
        self.rig.inflict(&Episode::of(Kind::Pause, Role::Sync, 1, Duration::MAX)).await?;
        sleep(CALM).await;
        // As a load balancer would. A remote server never leaves a worker that is only silent.
        let urls = self.rig.client_urls();
        self.homeserver.set_urls(&urls[..1])?;
        self.workload.age().await;
        // Only a restart empties the tail this soon.
        let logs = [0, 1, 2].map(|rank| self.rig.pick(Role::Log, rank));
        for name in &logs {
            self.rig.node(name).kill().await?;
        }
        logs.iter().try_for_each(|name| self.rig.node(name).start())?;
        sleep(CALM).await;
        self.homeserver.set_urls(&urls)?;
        self.rig.repair().await?;
        self.rig.until_in_order().await?;
        sleep(CALM).await;
        self.note("A worker sleeps, and the log restarts".into(), Severity::Beyond, start);

        for role in [Role::Store, Role::Log] {
            self.suffer(&Episode::of(Kind::EmptyDisk, role, rank, CALM)).await?;
            self.rig.until_in_order().await?;
            // Now the rebuilt copies are needed.
            for other in 0..3 {
                self.suffer(&Episode::of(Kind::Pause, role, other, CALM)).await?;
            }
        }
        Ok(())
    }

    async fn lose_quorum(&mut self, nth: usize) -> Result<()> {
        self.workload.add_loners().await;
        let kind = [Kind::Kill, Kind::Pause, Kind::Isolate][nth % 3];
        let mut episode = Episode::of(kind, Role::Store, nth, WITHOUT_QUORUM);
        episode.faults.extend(Episode::of(kind, Role::Store, nth + 1, WITHOUT_QUORUM).faults);
        let start = self.workload.now();
        self.suffer(&episode).await?;
        let span = Span { start, end: start + WITHOUT_QUORUM.as_micros() as Micros };
        self.outages.push(Outage { name: "No quorum".into(), severity: Severity::NoQuorum, span });
        Ok(())
    }
}
