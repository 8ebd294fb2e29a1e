//! Lets a message skip the fence, and still no token outlives its logout.
//!
//! A fence before each message would show its worker every logout. Logouts are rare, so they do
//! the waiting instead.
//!
//! 1. A worker asks for a *licence* in its heartbeats, and the log lists that in the map.
//! 2. Once it has read that in the log, it may check a sender from memory. The command then carries
//!    a [`Voucher`], which names the licence. It goes only to a room that the worker knows the
//!    sender to be in.
//! 3. Whatever ends a session commits as usual. Before it is acknowledged, it reads the map, and
//!    has the holder of each licence whose [scope] covers the user [catch up](CatchUp) with the log.
//! 4. If a holder is silent, the partitions on which the user ever had a room [bar](Bar) its licence
//!    instead. They then refuse its vouchers for good. The worker falls back on the fence, and asks
//!    for a new licence.
//! 5. A licence is *retired*, and leaves the map, once its holder has given it up, or has a successor
//!    at its [post](post), or every partition has barred it. From then on no logout waits for it.
//!
//! So when a logout is acknowledged, each licence is in one of three states. Its holder has seen the
//! logout. Or it is barred wherever the token could be vouched for. Or it came to cover the user
//! later, and whoever reads that has read the logout. No clock is part of that: timeouts only choose
//! between waiting and barring. `model` checks it.
//!
//! A logout needs a partition other than its own only while a listed worker is silent. That much is
//! inherent, since a worker and a partition that are both out of reach may be talking to each other.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, select_ok, try_join_all},
};
use halyard_model::{ClusterMap, Error, Hint, Licence, PartitionId, Result, Role, Scope, Shard};
use halyard_protocol::{
    Command, Write,
    history::LocateMember,
    licences::{Bar, CatchUp, Voucher},
    new_request_id,
};
use tokio::time::{sleep_until, timeout};

use self::post::Post;
use crate::{Batcher, Cluster, calls::Licensing, links::Links, next_tick};

#[cfg(test)]
mod model;
mod post;
pub mod scope;

/// How long a logout waits for a worker before it also tries to bar it.
const PATIENCE: Duration = Duration::from_millis(250);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// Between roll calls, for each logout in the last one. Anyone can retry a made-up logout.
const GAP_PER_LOGOUT: Duration = Duration::from_millis(5);
const LONGEST_GAP: Duration = Duration::from_millis(100);
const TEND_EVERY: Duration = Duration::from_millis(500);

/// Who has not caught up with the log, of those whom the map listed.
pub(crate) struct RollCall {
    map: Arc<ClusterMap>,
    silent: Vec<Licence>,
}

/// Each is for one shard's logouts, or with `None` for a change that concerns every worker.
pub(crate) type RollCalls = Batcher<Option<Shard>, Arc<RollCall>>;

fn concerns(map: &ClusterMap, licence: Licence, shard: Option<Shard>) -> bool {
    shard.is_none_or(|shard| Scope::covers(map.scope_of(licence), shard))
}

pub(crate) fn roll_calls(links: &Arc<Links>) -> RollCalls {
    let gap = |logouts| LONGEST_GAP.min(GAP_PER_LOGOUT * (logouts as u32 - 1));
    let asking = links.clone();
    Batcher::spaced(&links.network, usize::MAX, gap, move |shards| {
        call_roll(asking.clone(), shards)
    })
}

async fn call_roll(links: Arc<Links>, shards: Vec<Option<Shard>>) -> Result<Arc<RollCall>> {
    let map = links.frontier().await?.map.clone();
    let mut listed = Vec::from_iter(map.licences().keys().copied());
    listed.retain(|licence| shards.iter().any(|shard| concerns(&map, *licence, *shard)));
    let ask = |licence: &Licence| timeout(PATIENCE, catch_up(&links, &map, *licence));
    let replies = join_all(listed.iter().map(ask)).await;
    let silent = listed.into_iter().zip(replies).filter(|(_, reply)| *reply != Ok(Ok(())));
    Ok(Arc::new(RollCall { map, silent: silent.map(|(licence, _)| licence).collect() }))
}

fn address_of(map: &ClusterMap, licence: Licence) -> Option<&str> {
    Some(&map.nodes.get(map.licences().get(&licence)?)?.address)
}

async fn catch_up(links: &Links, map: &ClusterMap, licence: Licence) -> Result<()> {
    let address =
        address_of(map, licence).ok_or_else(|| Error::unavailable("a sync node has left"))?;
    links.call_node(address, CatchUp(licence)).await?
}

impl Cluster {
    /// For a command of [the partition itself](halyard_protocol::PARTITION_ITSELF), whose repeats are harmless.
    pub async fn write_partition<C: Command>(
        &self,
        partition: PartitionId,
        command: C,
    ) -> Result<C::Reply> {
        let (request, stamp) = (new_request_id(), None);
        let write = Write {
            partition,
            request,
            settles: false,
            class: Default::default(),
            stamp,
            sender: halyard_protocol::Sender::Unnamed,
            command,
        };
        self.links().ask_leader(partition, write).await.reply
    }

    /// From now on this node asks for a licence, and retires those of workers that are gone. It
    /// must answer [`CatchUp`].
    pub fn seek_licence(&self) {
        let post = Post::at(self.network().listening_at());
        let wanted = Some(Licence::first_of(post.process(rand::random())));
        *self.licensing() = Licensing { wanted, retired: Vec::new() };
        self.network().spawn(self.clone().tend_licences(post));
    }

    /// The one that this node asks for. It counts only as of a frontier whose map lists it.
    pub fn licence(&self) -> Option<Licence> {
        self.licensing().wanted
    }

    /// As [`write`](Self::write), for a command whose sender was checked without a fence. If the
    /// partition refuses the voucher, `check_fenced` decides. The command must
    /// [tell repeats](Command::tells_repeats).
    pub async fn write_vouched<C: Command>(
        &self,
        command: C,
        voucher: Voucher,
        check_fenced: impl AsyncFnOnce() -> Result<()>,
    ) -> Result<C::Reply> {
        let vouched = self.have_decided(&command, Some(voucher)).await?;
        if !vouched.reply.as_ref().is_err_and(Voucher::is_refused_by) {
            return vouched.reply;
        }
        metrics::counter!("halyard_messages_returned_total").increment(1);
        self.give_up(voucher.licence);
        let fenced = async {
            check_fenced().await?;
            self.have_decided(&command, None).await?.reply
        };
        // An attempt from before the bar may have taken effect.
        let in_doubt = |error| if vouched.has_strays { Error::unavailable(error) } else { error };
        Box::pin(fenced).await.map_err(in_doubt)
    }

    /// For a worker that is stopping, so that no logout has to bar it. It vouches for nothing more.
    pub async fn resign_licence(&self) {
        let Some(own) = self.licensing().wanted.take() else { return };
        let map = self.map();
        let held = map.licences().keys().filter(|listed| listed.process() == own.process());
        self.licensing().retired.extend(held);
        drop(timeout(2 * PATIENCE, self.report_now()).await);
    }

    fn give_up(&self, licence: Licence) {
        let wanted = &mut self.licensing().wanted;
        *wanted = wanted.map(|held| if held == licence { held.next() } else { held });
    }

    /// Returns once no request that begins later can write with a session of `user` whose end was
    /// committed before this call. [`write`](Self::write) calls it for the commands that
    /// [end sessions](Command::ends_sessions).
    pub async fn enforce_logouts(&self, user: &str) -> Result<()> {
        let enforcing = async {
            let shard = Some(Hint::of(user).shard());
            let roll = self.roll_calls().submit(shard).await?;
            let mut silent = roll.silent.clone();
            silent.retain(|licence| concerns(&roll.map, *licence, shard));
            if silent.is_empty() {
                return Ok(());
            }
            let late = silent.iter().map(|late| catch_up(self.links(), &roll.map, *late));
            let barred = self.bar(&silent, || self.locate(user, &roll));
            select_ok([try_join_all(late).map(|all| all.map(drop)).boxed(), barred.boxed()])
                .await
                .map(drop)
        };
        let why =
            "a sync node does not answer, and neither does a partition that it could write to";
        let enforced = Box::pin(timeout(GIVE_UP_AFTER, enforcing)).await;
        enforced.unwrap_or_else(|_| Err(Error::unavailable(why))).map_err(Error::unavailable)
    }

    /// Returns once each worker that the map lists has read all that was committed before this call.
    /// It is for a change that no partition can enforce, so a silent worker must first be retired.
    pub async fn await_workers(&self) -> Result<()> {
        let waiting = async {
            while !self.roll_calls().submit(None).await?.silent.is_empty() {
                tokio::time::sleep(PATIENCE).await;
            }
            Ok(())
        };
        let silent =
            |_| Error::unavailable("the change is stored, but a sync node has not confirmed it");
        timeout(GIVE_UP_AFTER, waiting).await.map_err(silent)?
    }

    /// The partitions on which `user` may ever have had a room. `None` if no worker says.
    async fn locate(&self, user: &str, roll: &RollCall) -> Option<Vec<PartitionId>> {
        let address = match self.licence() {
            Some(_) => self.network().address(),
            None => {
                let others = roll.map.licences().iter().filter(|(licence, name)| {
                    !roll.silent.contains(licence)
                        && roll.map.nodes.get(*name).is_some_and(|it| it.live)
                });
                // One that covers the user has just answered.
                let covers = |licence: &&Licence| {
                    Scope::covers(roll.map.scope_of(**licence), Hint::of(user).shard())
                };
                address_of(&roll.map, *others.map(|(licence, _)| licence).max_by_key(covers)?)?
            }
        };
        let located = self.call_node(address, LocateMember { user: user.try_into().ok()? });
        timeout(4 * PATIENCE, located).await.ok()?.ok()?.ok()
    }

    /// On the partitions that `choose` gives, or else on all. A child that was split off before its
    /// parent's bar lacks that, so it goes round again until there has been no split.
    async fn bar<Choosing: Future<Output = Option<Vec<PartitionId>>>>(
        &self,
        licences: &[Licence],
        choose: impl Fn() -> Choosing,
    ) -> Result<()> {
        let mut before = self.frontier().await?;
        loop {
            let chosen = choose().await.unwrap_or_else(|| before.map.partition_ids().collect());
            let bar = |partition| self.write_partition(partition, Bar(licences.to_vec()));
            try_join_all(chosen.into_iter().map(bar)).await?;
            let after = self.frontier().await?;
            if after.has_owners_of(&before) {
                return Ok(());
            }
            before = after;
        }
    }

    async fn tend_licences(self, post: Post) {
        let retire_others = async {
            loop {
                sleep_until(next_tick(self.network(), TEND_EVERY)).await;
                // Those of this post are retired below, since their holder is surely dead.
                let mut orphans = self.orphans();
                orphans.retain(|licence| !post.has_had(licence.process()));
                if !orphans.is_empty() && self.bar(&orphans, async || None).await.is_ok() {
                    self.licensing().retired.extend(orphans);
                }
            }
        };
        let retire_own = async {
            loop {
                sleep_until(next_tick(self.network(), TEND_EVERY)).await;
                let map = self.map();
                let Licensing { wanted, retired } = &mut *self.licensing();
                let is_given_up = |licence: &Licence| {
                    wanted.is_some_and(|own| post.has_had(licence.process()) && own != *licence)
                };
                let is_retired =
                    |licence: &Licence| retired.contains(licence) || is_given_up(licence);
                *retired = map.licences().keys().copied().filter(is_retired).collect();
            }
        };
        tokio::join!(retire_others, retire_own);
    }

    /// The licences that this node is to retire: those of earlier processes of its name, and its
    /// share of those whose node is no running worker.
    fn orphans(&self) -> Vec<Licence> {
        let (map, Licensing { wanted, retired }) = (self.map(), self.licensing().clone());
        let is_ours = |holder: &str| match map.nodes.get(holder) {
            Some(node) if node.live && node.roles.contains(&Role::Sync) => holder == self.name(),
            _ => map.owner_among(Role::Sync, holder).is_some_and(|(name, _)| name == self.name()),
        };
        let is_due = |licence: &Licence| {
            wanted.is_some_and(|own| own.process() != licence.process())
                && !retired.contains(licence)
        };
        let listed = map.licences().iter();
        listed.filter(|(it, holder)| is_due(it) && is_ours(holder)).map(|(it, _)| *it).collect()
    }
}
