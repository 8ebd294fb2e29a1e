//! A leader that can send but not hear falls silent, so that its followers elect another.
//!
//! openraft can do the same, but would take a [quiet](crate::quiet) group for one without a quorum.
//!
//! On a starved machine answers are only late, and an election would cost more than waiting for them.
//! So such a leader [bears](crate::patience) a longer silence. If its own appends are late, its followers replace it anyway.

use std::{convert::Infallible, io, time::Duration};

use tokio::time::Instant;

use crate::{campaign::LEASE, replica::Replica, types::Raft};

/// Enough for the followers' leases to run out, and for an election. It then tries for as long again.
const SPELL: Duration = LEASE.saturating_mul(3);

pub async fn mute_without_quorum(replica: &Replica, raft: &Raft) -> io::Result<Infallible> {
    let mut elected = None;
    loop {
        replica.pulse.ticks(1).await;
        let leads_others = raft.is_leader() && raft.voter_ids().count() > 1;
        elected.take_if(|(term, _)| !leads_others || *term != replica.storage.term());
        let is_muted = leads_others && {
            let (_, since) =
                elected.get_or_insert_with(|| (replica.storage.term(), Instant::now()));
            let silence = since.elapsed().min(replica.quorums_silence(raft));
            is_muted_after(silence.saturating_sub(replica.patience() - LEASE))
        };
        replica.is_muted.send_if_modified(|was| std::mem::replace(was, is_muted) != is_muted);
    }
}

fn is_muted_after(silence: Duration) -> bool {
    let spells = silence.checked_sub(LEASE).map(|late| late.div_duration_f64(SPELL) as u64);
    spells.is_some_and(|spells| spells.is_multiple_of(2))
}
