//! A replica's life: wait for its peers, start Raft, catch up, and serve until it is stopped.

mod purging;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use openraft::{Config, SnapshotPolicy, async_runtime::WatchReceiver};
use tokio::time::sleep;

use self::purging::purge_old_entries;
use crate::{
    backoff::hold_back_hasty_elections,
    campaign::{LEASE, campaign_when_leader_is_silent},
    leading::{lead, send_heartbeats},
    machine::Machine,
    net::Peers,
    pace::TICK,
    proposals::Proposals,
    rebuilds::Rebuilds,
    recovery::{Report, Reports, Verdict, judge, may_be_counted_on},
    replica::{Phase, Replica, StopGuard},
    storage::StateMachine,
    types::{LogId, Raft},
};

const ASK_INTERVAL: Duration = Duration::from_millis(50);
const CATCH_UP_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Once in so many tries, a replica that is stuck asks more widely or afresh.
const WIDER_TRY: u64 = 20;
const COMPLAINING_TRY: u64 = 200;

/// openraft takes the upper bound as the lease.
const ELECTION_TIMEOUT_MS: (u64, u64) = (150, LEASE.as_millis() as u64);

fn raft_config(replica: &Replica) -> Config {
    let (min, max) = ELECTION_TIMEOUT_MS;
    Config {
        cluster_name: replica.group.to_string(),
        election_timeout_min: min,
        election_timeout_max: max,
        // They leave on the node's pulse instead.
        enable_heartbeat: false,
        heartbeat_interval: TICK.as_millis() as u64,
        heartbeat_min_interval: Some(30),
        enable_pre_vote: Some(true),
        // A leader that can send but not hear falls silent, so that its followers elect another.
        quorum_loss_probe_interval: Some(3 * max),
        // Until it has caught up.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Recovery is what makes a follower with a shortened log safe.
        allow_log_reversion: Some(true),
        max_payload_entries: 4096,
        // Building a snapshot costs nothing here; it only lets the log be purged.
        snapshot_policy: SnapshotPolicy::LogsSinceLast(500),
        // Raft never purges of its own accord.
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 60_000,
        backoff: Some("50ms 50ms 50ms".into()),
        ..Config::default()
    }
}

pub async fn run<M: Machine>(
    guard: StopGuard,
    machine: StateMachine,
    proposals: Arc<Proposals<M>>,
) {
    let replica = &guard.0;
    tokio::select! {
        biased;
        () = replica.stop.cancelled() => {}
        _ = replica.disk.failed() => {}
        Err(error) = serve(replica, machine, &proposals) => {
            replica.disk.fail(format!("the replica of {} failed: {error}", replica.group));
        }
    }
    if let Some(raft) = replica.raft.swap(None)
        && let Err(error) = raft.shutdown().await
    {
        tracing::warn!(group = %replica.group, %error, "Raft did not stop cleanly");
    }
}

async fn serve<M: Machine>(
    replica: &Replica,
    mut machine: StateMachine,
    proposals: &Proposals<M>,
) -> io::Result<Infallible> {
    let storage = &replica.storage;
    let (floor, is_founder) = match wait_for_peers(replica).await? {
        Admission::Founded { from_seed } => {
            if from_seed {
                machine.load()?;
            }
            (None, true)
        }
        Admission::Joined { floor } => (floor, false),
    };
    *replica.floor.lock() = floor;
    replica.rivals.lock().clear();
    replica.allegiance.lock().follow(storage.term());

    let config = raft_config(replica).validate().expect("the settings are constants");
    let rebuilds = Rebuilds::default();
    let (peers, starting) = (Peers::new(replica, rebuilds.clone()), replica.starting.lock().await);
    let raft = Raft::new(storage.id, Arc::new(config), peers, storage.log.clone(), machine).await;
    let raft = Arc::new(raft.map_err(io::Error::other)?);
    replica.raft.store(Some(raft.clone()));
    drop(starting);
    replica.phase.send_replace(Phase::CatchingUp);

    let leading = lead(replica, &raft, proposals);
    let following = async {
        catch_up(replica, &raft, floor, is_founder).await?;
        tokio::try_join!(
            campaign_when_leader_is_silent(&raft, &replica.pulse),
            hold_back_hasty_elections(&raft, &replica.pulse)
        )
    };
    let (heartbeats, purging) =
        (send_heartbeats(replica, &raft), purge_old_entries(replica, &raft, &rebuilds));
    let (never, ..) = tokio::try_join!(leading, following, heartbeats, purging)?;
    Ok(never)
}

enum Admission {
    Founded { from_seed: bool },
    Joined { floor: Option<LogId> },
}

async fn wait_for_peers(replica: &Replica) -> io::Result<Admission> {
    let (group, storage) = (replica.group, &replica.storage);
    let (mut tries, mut later_term) = (0, None);
    loop {
        tries += 1;
        let (verdict, reports) = survey(replica, tries % WIDER_TRY == 0, later_term).await?;
        let is_forced = replica.allegiance.lock().invited_to.is_some();
        let has_said_so = replica.is_founding.swap(matches!(verdict, Verdict::Found(_)), SeqCst);
        match verdict {
            Verdict::Found(_) if !has_said_so => {}
            Verdict::Empty => {
                replica.phase.send_replace(Phase::Empty);
                sleep(ASK_INTERVAL).await;
            }
            Verdict::Join { term, .. }
                if later_term.is_none()
                    && !is_forced
                    && may_be_counted_on(replica.name(), &reports) =>
            {
                later_term = Some(term + 1);
            }
            Verdict::Found(membership) => {
                tracing::info!(%group, "founding the group");
                let from_seed = storage.has_seed()?;
                let replaces = replica.members.borrow().replaces;
                // A member that joined a lost history would leave an earlier generation behind.
                let terms = reports.values().filter_map(|it| Some(it.history.as_ref()?.term));
                if let Some(term) = terms.max() {
                    let _starting = replica.starting.lock().await;
                    storage.adopt_term(term).await?;
                }
                storage.found(membership, replaces).await?;
                return Ok(Admission::Founded { from_seed });
            }
            Verdict::Join { term, floor } => {
                replica.started_with.get_or_init(|| reports.values().map(|it| it.life).collect());
                if reports.values().any(Report::vouches) {
                    replica.doubts.vouch();
                }
                storage.drop_seed().await?;
                let _starting = replica.starting.lock().await;
                storage.adopt_term(term).await?;
                return Ok(Admission::Joined { floor });
            }
            Verdict::Wait(nodes) => {
                let names: Vec<_> = nodes.into_iter().map(|node| node.name).collect();
                let rivals = reports.into_iter().filter(|(_, report)| report.is_rival);
                let rivals = Vec::from_iter(rivals.map(|(name, _)| name));
                let is_time_to_complain = tries % COMPLAINING_TRY == 2 * WIDER_TRY;
                if is_time_to_complain && !rivals.is_empty() {
                    tracing::error!(
                        "{} holds another history of {group} than {rivals:?}, and takes no part \
                         in it. See \"History is lost\" in the runbook.",
                        replica.name()
                    );
                } else if is_time_to_complain {
                    tracing::warn!(
                        "{} is not voting in {group} yet: it needs {names:?} to confirm that its \
                         disk is up to date, and voting from an old disk could lose acknowledged \
                         writes. Start them, or see \"A node is gone for good\" in the runbook.",
                        replica.name()
                    );
                }
                *replica.rivals.lock() = rivals;
                replica.phase.send_replace(Phase::Waiting(names));
                sleep(ASK_INTERVAL).await;
            }
        }
    }
}

/// Asks the wanted members, then whichever nodes their answers show to matter. With a `term`, only
/// those that have entered it are heard.
async fn survey(
    replica: &Replica,
    widely: bool,
    term: Option<u64>,
) -> io::Result<(Verdict, Reports)> {
    let members = replica.members.borrow().clone();
    let own = replica.report()?;
    let mut reports = Reports::from([(replica.name().to_owned(), own.clone())]);
    let mut asked = BTreeSet::new();
    let mut next = members.wanted.clone();
    if widely {
        next.extend(members.others.iter().cloned());
    }
    loop {
        next.retain(|node| asked.insert(node.name.clone()));
        reports.extend(replica.compare_with(&own, &next, term).await);
        match judge(replica.name(), &members, &reports, None) {
            Verdict::Wait(nodes) if nodes.iter().any(|node| !asked.contains(&node.name)) => {
                next = nodes;
            }
            Verdict::Wait(_) | Verdict::Empty => {
                let forced = replica.allegiance.lock().invited_to;
                return Ok((judge(replica.name(), &members, &reports, forced), reports));
            }
            verdict => return Ok((verdict, reports)),
        }
    }
}

/// Lets the replica campaign once its log has reached `floor`, and serve once its rows have.
async fn catch_up(
    replica: &Replica,
    raft: &Raft,
    mut floor: Option<LogId>,
    is_founder: bool,
) -> io::Result<()> {
    let mut may_campaign = false;
    for tries in 1.. {
        let (applied, is_member, is_led) = {
            let metrics = raft.metrics();
            let now = metrics.borrow_watched();
            let is_member = now.membership_config.get_node(&replica.storage.id).is_some();
            (now.last_applied, is_member, now.last_leader_contact.is_some())
        };
        if !may_campaign && replica.storage.log.last() >= floor {
            may_campaign = true;
            *replica.floor.lock() = None;
            raft.runtime_config().elect(true);
            let first = replica.members.borrow().wanted.first().map(|first| first.name.clone());
            if !is_led && (is_founder || first.as_deref() == Some(replica.name())) {
                raft.trigger().elect(true).await.map_err(io::Error::other)?;
            }
        }
        if may_campaign && is_member && applied.is_some() && applied >= floor {
            break;
        }
        // The floor may be an entry that its only holder has since lost in a crash, unsynced.
        if !may_campaign
            && !is_led
            && tries % WIDER_TRY == 0
            && let (Verdict::Join { floor: fresh, .. }, _) = survey(replica, false, None).await?
        {
            floor = floor.min(fresh);
            *replica.floor.lock() = floor;
        }
        sleep(CATCH_UP_CHECK_INTERVAL).await;
    }
    tracing::debug!(group = %replica.group, "caught up");
    replica.phase.send_replace(Phase::Ready);
    Ok(())
}
