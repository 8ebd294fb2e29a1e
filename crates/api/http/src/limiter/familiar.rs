//! Tells an account's owner from those who guess its password, by where its tokens have been used.
//!
//! A worker keeps only keyed hashes, in memory, and a newer one may take an older one's place.

use std::{
    hash::{BuildHasher, RandomState},
    net::IpAddr,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use halyard_model::{Result, Shard};
use halyard_protocol::accounts::IsFamiliar;
use ruma::UserId;
use tokio::time::timeout;

use crate::{Services, client_of};

const PLACES: usize = 1 << 18;
const TOLD_WITHIN: Duration = Duration::from_secs(1);

static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
static SEEN: [AtomicU64; PLACES] = [const { AtomicU64::new(0) }; PLACES];

fn place_of(user: &UserId, address: IpAddr) -> (&'static AtomicU64, u64) {
    let hash = KEY.hash_one((user, client_of(address)));
    (&SEEN[hash as usize % PLACES], hash)
}

pub(crate) fn note(user: &UserId, address: IpAddr) {
    let (place, hash) = place_of(user, address);
    place.store(hash, Relaxed);
}

fn was_seen(user: &UserId, address: IpAddr) -> bool {
    let (place, hash) = place_of(user, address);
    place.load(Relaxed) == hash
}

impl Services {
    pub fn tell_of_familiar_addresses(&self) {
        let answer = |IsFamiliar { user, address }| std::future::ready(was_seen(&user, address));
        self.cluster.network().on(answer);
    }

    /// Paces the logins to one account. The addresses at which it is in use share a further allowance.
    pub async fn check_login(&self, user: &UserId, address: IpAddr) -> Result<()> {
        let verdict = self.guess_limiter.check_login(user, address);
        if verdict.is_err() && self.is_familiar(user, address).await {
            return self.guess_limiter.check_familiar(user);
        }
        verdict
    }

    /// Whether the account is in use at that address.
    pub async fn is_familiar(&self, user: &UserId, address: IpAddr) -> bool {
        let elsewhere = || timeout(TOLD_WITHIN, self.ask_worker_of(user, address));
        was_seen(user, address) || elsewhere().await == Ok(Some(true))
    }

    /// A login has no token, so the balancer need not have sent it to the user's worker.
    async fn ask_worker_of(&self, user: &UserId, address: IpAddr) -> Option<bool> {
        let (cluster, map) = (&self.cluster, self.cluster.map());
        let deal = map.deal_or_even();
        let worker = deal.owner(Shard::of(user))?;
        let question = IsFamiliar { user: user.into(), address };
        cluster.call_node(&map.nodes.get(worker)?.address, question).await.ok()
    }
}
