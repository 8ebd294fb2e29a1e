//! Where each device's requests come from, for an admin's `whois`. Syncs, messages, typing and receipts take
//! shorter ways, and are not looked at.
//!
//! A commit for each would cost more than the request, so an account's store is told about twice a day.
//! Until then only this worker knows, and it hands that over as it stops.

use std::{
    collections::HashMap,
    future::ready,
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream};
use halyard_model::{Error, Result, Role, now_ms};
use halyard_protocol::operating::{
    HandOverOrigins, ListOrigins, NoteOrigins, Origin, RecallOrigins,
};
use halyard_wire::WireError;
use http::{Extensions, HeaderMap, header::USER_AGENT};
use parking_lot::Mutex;
use ruma::{DeviceId, OwnedUserId, UserId};

use crate::{Ctx, PeerAddress, Services, client_address};

/// A device at an address is looked at once in each period of this length.
const PERIOD_MS: u64 = 5 * 60_000;
const MARKS: usize = 1 << 16;
/// Drawn for each user, so that those who came together are noted apart.
const NOTED_AFTER_MS: Range<u64> = 3_600_000..24 * 3_600_000;
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_secs(600);
const LONGEST_AGENT_BYTES: usize = 160;
const SILENCE: Duration = Duration::from_secs(2);
const USERS_A_CALL: usize = 500;
const CALLS_AT_ONCE: usize = 64;

pub struct Origins {
    key: RandomState,
    /// Each spares further requests in one period the lock.
    marks: Box<[AtomicU32]>,
    /// Each with when it is due.
    unnoted: Mutex<HashMap<OwnedUserId, (u64, Vec<Origin>)>>,
    is_leaving: AtomicBool,
}

impl Default for Origins {
    fn default() -> Self {
        let marks = (0..MARKS).map(|_| AtomicU32::new(0)).collect();
        Self { key: RandomState::new(), marks, unnoted: Mutex::default(), is_leaving: false.into() }
    }
}

impl Origins {
    pub(crate) fn see(&self, user: &UserId, device: &DeviceId, address: IpAddr, head: &HeaderMap) {
        let (ms, address) = (now_ms(), address.to_canonical());
        let hash = self.key.hash_one((user, device, address, ms / PERIOD_MS));
        let mark = (hash >> 32) as u32;
        if self.marks[hash as usize % MARKS].swap(mark, Relaxed) == mark {
            return;
        }
        let agent = head.get(USER_AGENT).map_or(&[][..], |it| it.as_bytes());
        let agent = String::from_utf8_lossy(&agent[..agent.len().min(LONGEST_AGENT_BYTES)]);
        let origin =
            Origin { device: device.into(), address, user_agent: agent.into(), last_seen_ms: ms };
        self.keep(user.into(), [origin]);
    }

    fn keep(&self, user: OwnedUserId, origins: impl IntoIterator<Item = Origin>) {
        let new = || (now_ms() + rand::random_range(NOTED_AFTER_MS), Vec::new());
        Origin::merge(&mut self.unnoted.lock().entry(user).or_insert_with(new).1, origins);
    }

    fn of(&self, user: &UserId) -> Vec<Origin> {
        self.unnoted.lock().get(user).map(|it| it.1.clone()).unwrap_or_default()
    }

    fn due(&self, now_ms: u64) -> Vec<NoteOrigins> {
        let unnoted = self.unnoted.lock();
        let due = unnoted.iter().filter(|(_, (due_ms, _))| *due_ms <= now_ms);
        due.map(|(user, it)| NoteOrigins { user: user.clone(), origins: it.1.clone() }).collect()
    }

    /// A user who has been seen again meanwhile stays due.
    fn forget(&self, NoteOrigins { user, origins }: &NoteOrigins) {
        let mut unnoted = self.unnoted.lock();
        if unnoted.get(user).is_some_and(|it| it.1 == *origins) {
            unnoted.remove(user);
        }
    }
}

/// Runs until the network closes. A note that fails waits for the next round.
pub fn keep_origins(ctx: Ctx) {
    let (network, asked) = (ctx.cluster.network().clone(), ctx.clone());
    network.on(move |RecallOrigins(user)| ready(asked.origins.of(&user)));
    let heir = ctx.clone();
    network.on(move |HandOverOrigins(notes)| {
        let is_staying = !heir.origins.is_leaving.load(Relaxed);
        notes
            .into_iter()
            .filter(|_| is_staying)
            .for_each(|it| heir.origins.keep(it.user, it.origins));
        ready(is_staying)
    });
    network.spawn(async move {
        let Services { cluster, origins, .. } = &*ctx;
        loop {
            tokio::time::sleep(PAUSE_BETWEEN_ROUNDS).await;
            for note in origins.due(now_ms()) {
                if !cluster.is_down(cluster.partition_of(note.user.as_str()))
                    && cluster.write(note.clone()).await.is_ok()
                {
                    origins.forget(&note);
                }
            }
        }
    });
}

impl Services {
    /// For each request of a device's that has taken no shortcut.
    pub fn note_origin(
        &self,
        user: &UserId,
        device: &DeviceId,
        head: &HeaderMap,
        extensions: &Extensions,
    ) {
        if extensions.get::<PeerAddress>().is_some() {
            self.origins.see(user, device, client_address(&self.settings, head, extensions), head);
        }
    }

    /// As this worker stops. Another takes many users in one call, where the stores need a commit for each.
    pub async fn hand_over_origins(&self) {
        let Self { cluster, origins, .. } = self;
        origins.is_leaving.store(true, Relaxed);
        let (map, all) = (cluster.map(), origins.due(u64::MAX));
        let others = map.nodes.iter().filter(|(name, it)| {
            *name != cluster.name() && it.live && it.roles.contains(&Role::Sync)
        });
        let (mut heirs, mut left) = (others.cycle(), Vec::new());
        for notes in all.chunks(USERS_A_CALL) {
            let is_taken = match heirs.next() {
                Some((_, heir)) => {
                    cluster
                        .network()
                        .call_unless_silent(
                            &heir.address,
                            HandOverOrigins(notes.into()),
                            SILENCE / 4,
                        )
                        .await
                }
                None => Ok(false),
            };
            if !is_taken.unwrap_or(false) {
                left.extend_from_slice(notes);
            }
        }
        stream::iter(left)
            .for_each_concurrent(CALLS_AT_ONCE, |note| async { drop(cluster.write(note).await) })
            .await;
    }

    /// Newest first. Any worker may have served the user, so each is asked. One that has ended knows nothing more.
    pub async fn origins_of(&self, user: &UserId) -> Result<Vec<Origin>> {
        let (map, network) = (self.cluster.map(), self.cluster.network());
        let workers = map.nodes.iter().filter(|(_, it)| it.roles.contains(&Role::Sync));
        let ask = |(name, node): (&String, &halyard_model::Node)| {
            let (name, call) = (
                name.clone(),
                network.call_unless_silent(&node.address, RecallOrigins(user.into()), SILENCE),
            );
            async move {
                match call.await {
                    Ok(origins) => Ok(origins),
                    Err(WireError::Disconnected(_) | WireError::Unhandled) => Ok(Vec::new()),
                    Err(_) => Err(Error::unavailable(format!(
                        "the sync node {name} may know of further addresses, and does not answer"
                    ))),
                }
            }
        };
        let recalled = try_join_all(Vec::from_iter(workers.map(ask))).await?;
        // After the workers, since they forget what they have noted.
        let mut all = self.read(ListOrigins { user: user.into() }).await?;
        Origin::merge(&mut all, recalled.into_iter().flatten());
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_is_due_within_a_day_with_a_bounded_note_that_a_new_address_outlasts() {
        let (origins, ann) = (Origins::default(), ruma::user_id!("@ann:a"));
        let head = HeaderMap::from_iter([(USER_AGENT, "x".repeat(9000).try_into().unwrap())]);
        let see = |host: u8| origins.see(ann, "PHONE".into(), [192, 0, 2, host].into(), &head);
        [1, 1, 2].into_iter().for_each(see);
        assert!(origins.due(now_ms()).is_empty());
        let due = || origins.due(now_ms() + NOTED_AFTER_MS.end).pop().unwrap();
        let first = due();
        assert_eq!((first.origins.len(), first.origins[0].user_agent.len()), (2, 160));
        (3..200).for_each(see);
        origins.forget(&first);
        assert_eq!(origins.of(ann).len(), Origin::MOST_KEPT);
        origins.forget(&due());
        assert_eq!(origins.of(ann), []);
    }
}
