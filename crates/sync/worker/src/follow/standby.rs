//! Keeps warm the shards that the deal gives this worker, so that a takeover reads no store.
//!
//! In each round a standby asks its *source*, the shard's owner, whom that follows now, and then for a
//! copy of each user whom it lacks. From then on the feed keeps that user current, as it does on the
//! owner, so the owner's death loses nothing. The source keeps no state for this. An owner that has
//! restarted fills its shards in the same way, from their standbys.
//!
//! A user who is missing here is loaded from the stores on their first request, as on any worker.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use halyard_model::{Error, Hint, Result, Shard, ShardSet};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Backend, Duties,
    cache::{
        copies::{Copies, CopyShards},
        shard::Warmth,
    },
    shared::Shared,
};

const ROUND: Duration = Duration::from_secs(2);
/// Once in so many rounds a shard is searched for counts and writers that only its source has.
const ROUNDS_A_REVIEW: u16 = 30;
const SOURCES_AT_ONCE: usize = 32;
const SOURCE_PATIENCE: Duration = Duration::from_secs(1);
const SHARDS_AT_ONCE: usize = 32;
const USERS_A_CALL: usize = 64;
/// Of passes and seats, unless one shard has more.
const BYTES_A_CALL: usize = 256 << 10;
/// So a fill takes at most a quarter of one thread, and slows down when either side is busy.
const RESTS_A_CALL: u32 = 3;

struct Standby<B> {
    shared: Arc<Shared<B>>,
    /// The shards that may lack something of their source's list.
    lacking: ShardSet,
    /// Those whose review is due.
    unreviewed: ShardSet,
    /// What the cluster was last told.
    warm: ShardSet,
}

pub async fn stand_by<B: Backend>(shared: Arc<Shared<B>>) {
    let (lacking, unreviewed, warm) = Default::default();
    let mut standby = Standby { shared: shared.clone(), lacking, unreviewed, warm };
    let duties = || shared.backend.duties(&shared.published.now().map);
    for round in (0..ROUNDS_A_REVIEW).cycle() {
        let (ends, known) = (Instant::now() + ROUND, duties());
        if let Some(known) = &known {
            standby.play(round, known, ends).await;
        }
        while timeout_at(ends, shared.map_changed.notified()).await.is_ok() && duties() == known {}
    }
}

impl<B: Backend> Standby<B> {
    async fn play(&mut self, round: u16, duties: &Duties, ends: Instant) {
        let copied = self.take_up(duties);
        let due = copied.values().flatten().filter(|shard| shard.0 % ROUNDS_A_REVIEW == round);
        self.unreviewed = &self.unreviewed | &due.copied().collect();
        let (mut work, mut failed) = (Vec::new(), BTreeSet::new());
        for (source, mut shards) in self.update_lists(copied).await {
            shards.retain(|shard| self.lacking.contains(*shard));
            // Warm ones keep up while a long fill goes on, and owned ones are filled first.
            let rank = |it: &Shard| (!self.warm.contains(*it), !duties.owned.contains(*it));
            shards.sort_by_key(rank);
            let alike = shards.chunk_by(|a, b| rank(a) == rank(b));
            let chunks = alike.flat_map(|alike| alike.chunks(SHARDS_AT_ONCE));
            work.extend(chunks.map(|some| (rank(&some[0]), some.to_vec(), source)));
        }
        work.sort();
        for ((is_cold, _), shards, source) in work {
            if !failed.contains(source)
                && let Err(error) = self.fill(source, &shards).await
            {
                tracing::debug!(%error, source, "cannot copy users from another sync node");
                failed.insert(source);
            }
            if is_cold && Instant::now() >= ends {
                break;
            }
        }
    }

    /// Returns the shards to copy, by source.
    fn take_up<'a>(&mut self, duties: &'a Duties) -> BTreeMap<&'a str, Vec<Shard>> {
        let Duties { owned, spare, sources } = duties;
        metrics::gauge!("halyard_sync_dealt_shards").set(owned.len() as f64);

        let (shared, mut copied) = (self.shared.clone(), BTreeMap::<_, Vec<_>>::new());
        let shards = &mut shared.directory.write().shards;
        for shard in (0..Shard::COUNT).map(Shard) {
            let (was_ready, source) = (shards[shard].is_ready(), sources.get(&shard));
            let (is_owned, is_spare) = (owned.contains(shard), spare.contains(shard));
            let is_copied = shards[shard].deal(is_owned, is_spare, source.is_some());
            if let Some(source) = source.filter(|_| is_copied) {
                copied.entry(&**source).or_default().push(shard);
            }
            if was_ready && !is_owned && !is_spare {
                shards.close_writers(shard);
            }
            if shards[shard].warmth() == Warmth::Full {
                self.lacking.set(shard, true);
            }
            self.report(shard, shards[shard].is_ready());
        }
        copied
    }

    /// Returns the sources that have answered, each with the shards whose lists are known.
    async fn update_lists<'a>(
        &mut self,
        copied: BTreeMap<&'a str, Vec<Shard>>,
    ) -> Vec<(&'a str, Vec<Shard>)> {
        let mut asks = Vec::new();
        for (source, shards) in copied {
            let cached = &self.shared.directory.read().shards;
            let with_version = |&shard: &Shard| {
                let known = cached[shard]
                    .sources_list
                    .as_ref()
                    .filter(|_| !self.unreviewed.contains(shard));
                (shard, known.map(|list| list.version))
            };
            let lists = shards.iter().map(with_version).collect();
            let reply = self.ask(source, CopyShards { lists, ..CopyShards::default() });
            asks.push(async move { (source, shards, reply.await) });
        }
        let replies: Vec<_> = stream::iter(asks).buffer_unordered(SOURCES_AT_ONCE).collect().await;
        let (cached, mut answered) = (&mut self.shared.directory.write().shards, Vec::new());
        for (source, mut shards, reply) in replies {
            let Ok(Copies { lists, .. }) = reply else { continue };
            for (shard, list) in lists {
                cached[shard].sources_list = Some(list);
                self.lacking.set(shard, true);
            }
            shards.retain(|shard| cached[*shard].sources_list.is_some());
            answered.push((source, shards));
        }
        answered
    }

    /// A shard is warm once each user whom it lacked has been asked for. The few whom the source was
    /// still loading, or who changed meanwhile, are asked for again in the next round.
    async fn fill(&mut self, source: &str, shards: &[Shard]) -> Result<()> {
        let wanted = |shard: &Shard| self.wanted(*shard, self.unreviewed.contains(*shard));
        let mut users = Vec::from_iter(shards.iter().flat_map(wanted));
        let mut writers = Vec::from_iter(shards.iter().filter_map(|it| self.wanted_writers(*it)));
        while !(users.is_empty() && writers.is_empty()) && self.has_room() {
            let (began, mut asked, mut bytes) = (Instant::now(), CopyShards::default(), 0);
            asked.users.extend(users.iter().take(USERS_A_CALL));
            while let Some((shard, more)) = writers.pop_if(|_| bytes < BYTES_A_CALL) {
                asked.writers.push(shard);
                bytes += more;
            }
            let copies = self.ask(source, asked).await?;
            users.drain(..copies.users.len());
            self.shared.adopt(copies).await?;
            sleep(ROUND.min(began.elapsed() * RESTS_A_CALL)).await;
        }
        for &shard in shards {
            self.unreviewed.set(shard, false);
            let is_whole = self.wanted(shard, false).is_empty();
            self.lacking.set(shard, !is_whole);
            let is_ready = {
                let cached = &mut self.shared.directory.write().shards[shard];
                cached.note_fill(is_whole || users.is_empty());
                cached.is_ready()
            };
            self.report(shard, is_ready);
        }
        Ok(())
    }

    /// Those of the source's list who are not followed here, and in a review those who lack a count.
    fn wanted(&self, shard: Shard, is_reviewed: bool) -> Vec<Hint> {
        let listed = {
            let cached = &self.shared.directory.read().shards;
            let listed = cached[shard].sources_list.iter().flat_map(|list| &list.users);
            Vec::from_iter(listed.map(|hint| (*hint, cached.users_with(*hint).first().cloned())))
        };
        let wanted = listed.into_iter().filter(|(_, user)| {
            user.as_ref().is_none_or(|it| !it.follows_rooms() || is_reviewed && it.lacks_counts())
        });
        wanted.map(|(hint, _)| hint).collect()
    }

    /// With the bytes of the source's passes and seats, if those are notably more than are here.
    fn wanted_writers(&self, shard: Shard) -> Option<(Shard, usize)> {
        let cached = &self.shared.directory.read().shards[shard];
        let (there, here) = (cached.sources_list.as_ref()?.writers_bytes, cached.writers_bytes());
        (there > here + here / 16).then_some((shard, there))
    }

    /// It stops well short of the number at which idle users are dropped, and these with them.
    fn has_room(&self) -> bool {
        self.shared.directory.read().shards.user_count() < self.shared.config.most_users * 2 / 5
    }

    async fn ask(&self, source: &str, asked: CopyShards) -> Result<Copies> {
        let reply = timeout(SOURCE_PATIENCE, self.shared.backend.copy_shards(source, asked)).await;
        reply.map_err(|_| Error::unavailable("the sync node does not answer"))?
    }

    fn report(&mut self, shard: Shard, is_warm: bool) {
        if self.warm.set(shard, is_warm) {
            self.shared.backend.report_warm(shard, is_warm);
            metrics::gauge!("halyard_sync_warm_shards").set(self.warm.len() as f64);
        }
    }
}
