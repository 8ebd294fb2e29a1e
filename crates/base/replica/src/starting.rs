//! A replica's life: wait for its peers, start Raft, catch up, and serve until it is stopped.
//!
//! This is the IO around [`crate::recovery`], which makes every decision.

mod arbitration;
mod asking;
mod pledging;
mod purging;
mod setting_aside;
mod warning;

use std::{
    convert::Infallible,
    io,
    sync::{Arc, Weak},
    time::Duration,
};

use openraft::{Config, SnapshotPolicy, async_runtime::WatchReceiver};
use tokio::time::sleep;

pub use self::pledging::pledge_at_the_end;
use self::{
    asking::{Admission, Heard, Round, WIDER_TRY, hear, nudge, wait_for_peers},
    pledging::pledge_while_a_peer_is_silent,
    purging::purge_old_entries,
    warning::warn_peers,
};
use crate::{
    campaign::{RAFTS_LEASE, campaign, campaign_without_a_leader},
    generation::Generation,
    host::Replicas,
    leading::lead,
    machine::Machine,
    muting::mute_without_quorum,
    net::Peers,
    pace::TICK,
    patience::adapt_patience,
    proposals::Proposals,
    quiet::{Roll, send_heartbeats},
    rebuilds::Rebuilds,
    recovery::{Action, Input, State},
    replica::{Phase, Replica, StopGuard},
    storage::{MachineSlot, StateMachine},
    survey::Survey,
    types::Raft,
};

const CATCH_UP_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const BIRTH_CAMPAIGNS: u32 = 30;

/// A successor waits for the leader's last entry for the lower bound. The upper one is openraft's lease.
const ELECTION_TIMEOUT_MS: (u64, u64) = (150, RAFTS_LEASE.as_millis() as u64);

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
        // See `campaign`.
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

/// What outlasts one run of Raft.
pub struct Run<M: Machine> {
    pub host: Weak<Replicas>,
    pub roll: Roll,
    pub slot: MachineSlot,
    pub proposals: Arc<Proposals<M>>,
}

pub async fn run<M: Machine>(guard: StopGuard, machine: StateMachine, run: Run<M>) {
    let replica = &guard.0;
    tokio::select! {
        biased;
        () = replica.stop.cancelled() => {}
        _ = replica.disk.failed() => {}
        Err(error) = serve_between_interruptions(replica, machine, &run) => {
            replica.disk.fail(format!("the replica of {} failed: {error}", replica.group));
        }
    }
    stop_raft(replica).await;
}

async fn stop_raft(replica: &Replica) {
    if let Some(raft) = replica.raft.swap(None)
        && let Err(error) = raft.shutdown().await
    {
        tracing::warn!(group = %replica.group, %error, "Raft did not stop cleanly");
    }
}

/// A dismissal or a grant restarts this one replica, and leaves the node's others running.
async fn serve_between_interruptions<M: Machine>(
    replica: &Arc<Replica>,
    mut machine: StateMachine,
    run: &Run<M>,
) -> io::Result<Infallible> {
    let mut dismissals = replica.dismissals.subscribe();
    loop {
        let dismissed = async {
            while dismissals.changed().await.is_ok()
                && matches!(replica.state(), State::Dismissed { .. })
            {}
            *dismissals.borrow()
        };
        let input = tokio::select! {
            failure = serve(replica, machine, run) => return failure,
            by = dismissed => {
                tracing::warn!(group = %replica.group, "a majority holds another history, and goes on alone");
                Input::Dismissal { by }
            }
            from = overtaken(replica) => Input::Overtaken { from: from? },
        };
        replica.phase.send_replace(Phase::Waiting(Vec::new()));
        replica.opening.send_replace(None);
        stop_raft(replica).await;
        machine = StateMachine::new(replica.storage.rows.clone(), run.slot.clone()).await?;
        replica.started_with.lock().take();
        replica.allegiance.lock().invited_to = None;
        enter(replica, replica.state().next(input).0);
    }
}

/// Returns the generation in which Raft runs, once the log has granted a later one.
async fn overtaken(replica: &Replica) -> io::Result<Generation> {
    loop {
        replica.later_generation.notified().await;
        if replica.may_be_granted()
            && replica.raft.load().is_some()
            && let Some(witness) = Survey::by(replica).witness().await
            && let own = replica.report()?
            && witness.has_overtaken(&own)
        {
            tracing::info!(group = %replica.group, "the log has granted a new generation");
            return Ok(own.generation());
        }
        sleep(TICK).await;
    }
}

fn enter(replica: &Replica, state: State) {
    *replica.state.lock() = state;
}

async fn serve<M: Machine>(
    replica: &Arc<Replica>,
    mut machine: StateMachine,
    Run { host, roll, proposals, .. }: &Run<M>,
) -> io::Result<Infallible> {
    let storage = &replica.storage;
    let was_blank = storage.log.last().is_none() || storage.has_seed()?;
    let admission = wait_for_peers(replica, host).await?;
    // It may have begun from a seed meanwhile.
    if was_blank {
        machine.load()?;
    }
    let (phase, doubts) = (replica.phase.subscribe(), replica.doubts.clone());
    machine.is_ready = Box::new(move || *phase.borrow() == Phase::Ready && doubts.now().is_none());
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
        let term = storage.term();
        catch_up(replica, &raft, admission).await?;
        if admission == Admission::Born {
            campaign_as_peers_are_born(replica, &raft, term).await?;
        }
        note_lineages(replica).await
    };
    let (heartbeats, purging) =
        (send_heartbeats(replica, &raft, roll), purge_old_entries(replica, &raft, &rebuilds));
    let pledging = pledge_while_a_peer_is_silent(replica);
    let muting = mute_without_quorum(replica, &raft);
    let (never, ..) = tokio::try_join!(
        muting,
        adapt_patience(replica, &raft),
        campaign_without_a_leader(replica, &raft),
        leading,
        following,
        heartbeats,
        purging,
        pledging,
        warn_peers(replica)
    )?;
    Ok(never)
}

/// Lets the replica campaign once its log has reached the floor, and serve once its rows have.
async fn catch_up(replica: &Replica, raft: &Raft, admission: Admission) -> io::Result<()> {
    for tries in 1.. {
        let (applied, is_member, is_led) = {
            let metrics = raft.metrics();
            let now = metrics.borrow_watched();
            let is_member = now.membership_config.get_node(&replica.storage.id).is_some();
            (now.last_applied, is_member, now.last_leader_contact.is_some())
        };
        let (before, last) = (replica.state(), replica.storage.log.last());
        let (state, _) = before.next(Input::Progress { last, applied, is_member });
        enter(replica, state);
        match state {
            State::Ready => break,
            State::Applying { .. } if state != before => {
                let is_first = is_preferred(replica) || admission == Admission::Founded;
                if !is_led && (is_first || raft.voter_ids().count() == 1) {
                    campaign(raft).await?;
                }
                continue;
            }
            State::CatchingUp { .. } if !is_led && tries % WIDER_TRY == 0 => {
                let Heard { state, action, .. } = hear(replica, Round::default()).await?;
                match action {
                    Action::Fence { term } => {
                        let round = Round { term: Some(term), ..Round::default() };
                        enter(replica, hear(replica, round).await?.state);
                    }
                    Action::Nudge => nudge(replica),
                    _ => enter(replica, state),
                }
            }
            _ => {}
        }
        sleep(CATCH_UP_CHECK_INTERVAL).await;
    }
    tracing::debug!(group = %replica.group, "caught up");
    replica.phase.send_replace(Phase::Ready);
    Ok(())
}

fn is_preferred(replica: &Replica) -> bool {
    replica.members.borrow().wanted.first().is_some_and(|first| first.name == replica.name())
}

/// The others fork a moment apart, and Raft would wait a whole timeout before it asked them again.
async fn campaign_as_peers_are_born(replica: &Replica, raft: &Raft, term: u64) -> io::Result<()> {
    for _ in 0..BIRTH_CAMPAIGNS {
        sleep(CATCH_UP_CHECK_INTERVAL).await;
        if !is_preferred(replica) || replica.storage.term() > term {
            break;
        }
        campaign(raft).await?;
    }
    Ok(())
}

/// A replica passes only into an epoch that replaced its own, whichever log it is started under.
async fn note_lineages(replica: &Replica) -> io::Result<Infallible> {
    let (mut lineages, mut doubts) = (replica.outside.lineage.subscribe(), replica.doubts.clone());
    loop {
        doubts.wait_for(|doubt| doubt.is_none()).await;
        let (of_log, noted) = (lineages.borrow_and_update().clone(), replica.storage.lineage()?);
        if let Some(lineage) = of_log
            && noted.is_none_or(|noted| lineage.replaced.contains(&noted.epoch))
        {
            replica.storage.note_lineage(&lineage).await?;
        }
        lineages.changed().await.expect("the replica holds the sender");
    }
}
