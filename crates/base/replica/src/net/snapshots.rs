//! Rebuilds a follower whose leader no longer has the entries that it needs.
//!
//! The leader keeps telling it to take a snapshot of at least some entry. Each time, the follower
//! fetches [files](crate::disk::Files) for a moment, and once it has them all, it gives them to Raft.
//! All that it has fetched is on its disk, so a pause or a restart of any node loses one piece.
//!
//! Only one replica has those very files. So after a change of leader the follower stays with its
//! *source*, if that follows the same leader and has applied that entry: its rows are then as
//! good as the leader's.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use halyard_wire::Message;
use openraft::raft::SnapshotResponse;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Borrow, Probe, ReadPart, Refusal, TakeSnapshot,
    handlers::{ensure_no_rival, ensure_not_shunned, failed, led, named},
};
use crate::{
    disk::{Files, Intake, Listing, PIECE_BYTES, Part, blocking},
    host::Replicas,
    replica::Replica,
    storage::{Applied, SnapshotRows},
    types::{GroupId, LogId, Member, Types, Vote},
};

/// So that each is soon whole, and its leader keeps few entries for it.
const PARTITIONS_AT_ONCE: usize = 2;
/// How long one of the leader's calls works, or waits for its turn.
const STINT: Duration = Duration::from_secs(1);
const TURN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A turn, and a source's hold on its files, end when they are not used for so long.
const IDLE_LIMIT: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const SILENCE: Duration = Duration::from_secs(1);
/// A silent source is waited for as long as its files would take to copy again, within these bounds.
/// The first allows for a restart.
const SOURCE_PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));
const LEAST_WORTH_WAITING_BYTES: u64 = 8 << 20;
const USUAL_BYTES_A_SECOND: f64 = (16 << 20) as f64;

/// A node's part in rebuilds, with the time at which each was last used.
#[derive(Default)]
pub struct Transfers {
    turns: Mutex<BTreeMap<GroupId, Instant>>,
    loans: Mutex<BTreeMap<u64, (Files, Instant)>>,
}

impl Transfers {
    /// The log is small, and needs none.
    fn takes_turn(&self, group: GroupId) -> bool {
        let mut turns = self.turns.lock();
        turns.retain(|_, used| used.elapsed() < IDLE_LIMIT);
        let is_free = turns.contains_key(&group) || turns.len() < PARTITIONS_AT_ONCE;
        if is_free && group != GroupId::LOG {
            turns.insert(group, Instant::now());
        }
        is_free || group == GroupId::LOG
    }
}

/// Lets go of what nobody has come back for.
pub async fn tidy(host: Weak<Replicas>) {
    while let Some(host) = host.upgrade() {
        let is_idle = |_: &u64, loan: &mut (Files, Instant)| loan.1.elapsed() >= IDLE_LIMIT;
        let ended = Vec::from_iter(host.transfers.loans.lock().extract_if(.., is_idle));
        let intakes = host.disk.intakes();
        drop(host);
        let tidied = blocking(move || {
            drop(ended);
            Intake::drop_abandoned(&intakes)
        });
        if let Err(error) = tidied.await {
            tracing::warn!(%error, "cannot delete what is left of a snapshot");
        }
        sleep(IDLE_LIMIT).await;
    }
}

/// What a follower knows of the snapshot that it is taking.
#[derive(Default)]
pub struct Incoming {
    loan: Option<Loan>,
    source_silent_since: Option<Instant>,
}

struct Loan {
    source: Member,
    number: u64,
    listing: Arc<Listing>,
    /// With the next at the end.
    missing: Vec<Part>,
}

pub async fn lend(host: Arc<Replicas>, borrow: Borrow) -> Result<(u64, Listing), Refusal> {
    let replica = named(&host, &borrow.from)?;
    let rows = &replica.storage.rows;
    let is_as_good = (replica.is_ready() || borrow.vote.leader_id.voted_for == replica.storage.id)
        && replica.storage.log.vote() == Some(borrow.vote)
        && Applied::of(&rows.view())?.last >= borrow.least;
    if !is_as_good {
        return Err(Refusal::Recovering);
    }
    let (files, number) = (rows.files().await?, rand::random());
    let listing = files.listing().clone();
    host.transfers.loans.lock().insert(number, (files, Instant::now()));
    Ok((number, listing))
}

pub async fn read(host: Arc<Replicas>, ReadPart(loan, part): ReadPart) -> Result<Bytes, Refusal> {
    let files = {
        let mut loans = host.transfers.loans.lock();
        let (files, used) = loans.get_mut(&loan).ok_or(Refusal::LoanEnded)?;
        *used = Instant::now();
        files.clone()
    };
    Ok(host.disk.copy(part.end - part.start, move || files.read(part)).await?)
}

/// `None` while there is more to fetch.
pub async fn take(
    host: Arc<Replicas>,
    TakeSnapshot { to, vote, leader, least, is_first }: TakeSnapshot,
) -> Result<Option<SnapshotResponse<Types>>, Refusal> {
    let (replica, raft) = led(&host, to, &vote)?;
    let (disk, intake) = (&replica.disk, replica.disk.intake(to.group));
    let (mut incoming, end) = (replica.incoming.lock().await, Instant::now() + STINT);
    if let Some(own) = replica.storage.log.vote().filter(|own| *own > vote) {
        return Ok(Some(SnapshotResponse::new(own)));
    }
    if disk.is_full() {
        *incoming = Incoming::default();
        blocking(move || intake.clear()).await?;
        return Err(Refusal::DiskFull);
    }
    while !host.transfers.takes_turn(to.group) {
        if Instant::now() >= end {
            return Err(Refusal::Busy);
        }
        sleep(TURN_CHECK_INTERVAL).await;
    }
    // So that the leader keeps the entries that will follow, from before the files are listed.
    if is_first {
        return Ok(None);
    }
    // A failure leaves none, so the next call asks for a new listing.
    let mut loan = match incoming.loan.take() {
        Some(loan) => loan,
        None => incoming.borrow(&replica, &leader, vote, least).await?,
    };
    while let Some(part) = loan.missing.pop() {
        fail::fail_point!(&format!("before piece {}", disk.dir().display()), |_| Err(
            Refusal::Busy
        ));
        let bytes = call(&replica, &loan.source, ReadPart(loan.number, part)).await?;
        let intake = intake.clone();
        disk.copy(bytes.len() as u64, move || intake.write(part, &bytes)).await?;
        fail::fail_point!(&format!("piece {}", disk.dir().display()));
        if Instant::now() >= end {
            incoming.loan = Some(loan);
            return Ok(None);
        }
    }
    let assembling = disk.clone();
    let snapshot =
        SnapshotRows::of(blocking(move || assembling.assemble(to.group, &loan.listing)).await?)?;
    // The leader has begun again meanwhile. The next listing will add the newest files.
    if snapshot.meta.last_log_id < least {
        return Ok(None);
    }
    if !can_replace(snapshot.meta.last_log_id, replica.storage.log.last()) {
        return Err(Refusal::Busy);
    }
    ensure_no_rival(&replica, &raft, &vote, snapshot.meta.last_log_id.into_iter())?;
    replica.custodies.lock().clear();
    let response = raft.install_full_snapshot(vote, snapshot).await.map_err(failed)?;
    if response.vote == vote {
        host.transfers.turns.lock().remove(&to.group);
        blocking(move || intake.clear()).await?;
    }
    ensure_not_shunned(&replica, &vote).map(|()| Some(response))
}

/// Whether openraft 0.10.2 can install a snapshot that ends at `end` over a log that ends at `own`.
///
/// It does not cut off a shorter tail of a later term, which a deposed leader left. But only a leader
/// of a still later term can have committed that snapshot, and the next listing has its first entry.
fn can_replace(end: Option<LogId>, own: Option<LogId>) -> bool {
    end.zip(own).is_none_or(|(end, own)| own.index >= end.index || own < end)
}

impl Incoming {
    async fn borrow(
        &mut self,
        replica: &Replica,
        leader: &Member,
        vote: Vote,
        least: Option<LogId>,
    ) -> Result<Loan, Refusal> {
        let (group, intake) = (replica.group, replica.disk.intake(replica.group));
        let ask = async |name: &str| {
            let known = replica.address_of(name).or((name == leader.name).then(|| leader.clone()));
            let source = known.ok_or(Refusal::NoSuchReplica)?;
            let from = Probe { group, node: name.into() };
            Ok((call(replica, &source, Borrow { from, vote, least }).await?, source))
        };
        let looking = intake.clone();
        let (earlier, held) = blocking(move || Ok((looking.source(), looking.bytes()))).await?;
        let patience = Duration::from_secs_f64(held as f64 / USUAL_BYTES_A_SECOND);
        let patience = patience.clamp(SOURCE_PATIENCE.0, SOURCE_PATIENCE.1);
        let mut lent = Err(Refusal::NoSuchReplica);
        if let Some(earlier) = earlier.filter(|earlier| *earlier != leader.name) {
            lent = ask(&earlier).await;
            let since = *self.source_silent_since.get_or_insert_with(Instant::now);
            if lent.is_err() && held >= LEAST_WORTH_WAITING_BYTES && since.elapsed() < patience {
                return Err(Refusal::Busy);
            }
        }
        let ((number, listing), source) = match lent {
            Ok(lent) => lent,
            Err(_) => ask(&leader.name).await?,
        };
        self.source_silent_since = None;
        let (listing, name) = (Arc::new(listing), source.name.clone());
        let listed = listing.clone();
        let mut missing = blocking(move || intake.missing(&name, &listed, PIECE_BYTES)).await?;
        missing.reverse();
        let (pieces, bytes) = (missing.len(), listing.bytes());
        tracing::info!(%group, from = source.name, bytes, pieces, "fetching a snapshot");
        Ok(Loan { source, number, listing, missing })
    }
}

async fn call<M, T>(replica: &Replica, node: &Member, message: M) -> Result<T, Refusal>
where
    M: Message<Reply = Result<T, Refusal>>,
{
    let call = replica.network.call_unless_silent(&node.address, message, SILENCE);
    timeout(CALL_TIMEOUT, call).await.map_err(failed)?.map_err(failed)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_waits_only_while_a_shorter_log_has_a_later_term() {
        let id = |term, index| Some(LogId::new_term_index(term, index));
        assert!(!can_replace(id(2, 6), id(3, 2)));
        assert!(can_replace(id(4, 7), id(3, 2)));
        for own in [None, id(1, 2), id(2, 5), id(2, 6), id(3, 6), id(3, 9)] {
            assert!(can_replace(id(2, 6), own), "{own:?}");
        }
    }
}
