//! Reads partitions back as of a whole cut.
//!
//! A node reads the cuts since the oldest of its bases, and only its own partitions' files and
//! slices. What it has fetched or applied is on its disk, so a second run goes on from there.

use std::{collections::BTreeMap, fmt, ops::Range, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use halyard_model::{CommitNo, Era, Frontier, PartitionId};
use halyard_partition::archiving::{Link, hash_of, head, machine};
use halyard_replica::{Disk, Generation, Listing, Part, Seed};
use itertools::Itertools;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Cipher, Damage, Kept, Objects, Owner, Sequel,
    choice::{self, time_text},
    cuts::{Cut, PART_BYTES, Round, Slice},
    objects::{Missing, unless_damaged, unless_encrypted, unless_lost},
    source::group,
    standing::Site,
    tracks::Written,
};

const CUTS_AT_ONCE: usize = 32;
const SLICES_AT_ONCE: usize = 16;
const PARTS_AT_ONCE: usize = 4;
const PARTITIONS_AT_ONCE: usize = 4;

/// A whole cut.
pub struct Moment {
    objects: Objects,
    cut: Box<Cut>,
    /// `None` if the label is lost, and release 0.4.0 wrote the last cut.
    pub owner: Option<Owner>,
    /// Where the server last ran, which may be long after this moment.
    pub site: Site,
    /// The log's state. It counts as replaced all that the archive has seen since.
    pub frontier: Frontier,
    pub generation: Generation,
}

/// Oldest first.
type Slices = Vec<(Round, Slice)>;

/// Picks one partition's history out of the slices.
struct Walk {
    /// Whose entries come next: an ancestor's, until the split.
    partition: PartitionId,
    heirs: Vec<PartitionId>,
    entry: u64,
    commit: CommitNo,
    target: CommitNo,
}

impl Walk {
    /// Those of a slice's entries that come next, each with the partition to apply it as.
    fn follow(&mut self, of: PartitionId, slice: &[u8]) -> Result<Vec<(PartitionId, Bytes)>> {
        let mut entries = Vec::new();
        for entry in postcard::from_bytes::<Vec<Bytes>>(slice)? {
            let link = Link::of(&entry)?;
            if of == self.partition && link.follows == self.entry && self.commit < self.target {
                (self.entry, self.commit) = (link.id, CommitNo(self.commit.0 + link.commits));
                self.partition = link.child.filter(|it| self.heirs.contains(it)).unwrap_or(of);
                entries.push((self.partition, entry));
            }
        }
        Ok(entries)
    }
}

impl fmt::Display for Moment {
    /// A name that no other moment has.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cut.name.fmt(f)
    }
}

impl Moment {
    /// The newest, or the last that was taken by `at_ms`.
    pub async fn find(objects: Objects, at_ms: Option<u64>) -> Result<Self> {
        let (label, newest) =
            (unless_damaged(objects.label().await)?.flatten(), objects.newest(|_| true).await?);
        ensure!(label.is_some() || newest.is_some(), "{objects} holds no archive");
        let cut = choice::cut(&objects, at_ms).await?;
        let newest = objects.newest_readable(|_| true).await?.unwrap_or_else(|| cut.clone());
        ensure!(
            at_ms.is_some() || cut.is_of(newest.frontier.epoch, newest.history),
            "the last complete restore point in {objects} is from before a restore, a forced \
             recovery or a rollback, so it may hold what was given up then. To take it, add --at \
             {}",
            time_text(cut.name.time_ms)
        );
        ensure!(
            objects.spans().await?.first() <= Some(&cut.first_span()),
            "that restore point has expired from {objects}"
        );
        let replaced = cut.lineage().chain(newest.lineage()).unique();
        let replaced = replaced.filter(|epoch| *epoch != cut.frontier.epoch).collect();
        let frontier = Frontier { replaced, ..cut.frontier.clone() };
        let generation = cut.generation.max(newest.generation);
        let owner = label.map(|(label, _)| label.owner).or(newest.owner);
        let site = Site::of(&newest.frontier.map, newest.seat);
        Ok(Self { objects, cut: cut.into(), owner, site, frontier, generation })
    }

    /// Of any cut. Only the partitions that it [has](Cut::has) can be read.
    pub(crate) fn of(objects: Objects, cut: Cut) -> Self {
        let (owner, frontier, generation) =
            (cut.owner.clone(), cut.frontier.clone(), cut.generation);
        let site = Site::of(&frontier.map, cut.seat.clone());
        Self { objects, cut: cut.into(), owner, site, frontier, generation }
    }

    /// `None` if there is no later cut. This moment may be in a copy of the `configured` archive, and
    /// that is then heard too.
    pub async fn sequel(
        &self,
        configured: Option<Objects>,
        damage: Damage,
    ) -> Result<Option<Sequel>> {
        const ADVICE: &str = "the configured archive may know more than this one. If it is gone for \
                              good, make it an empty folder or bucket";
        let mut archives = vec![self.objects.clone()];
        if let Some(configured) = configured.filter(|it| it.place() != self.objects.place())
            && let Some(newest) = configured.newest(|_| true).await.context(ADVICE)?
            && !self.objects.cuts_in(newest.round.span).await?.contains(&newest)
        {
            archives.push(configured);
        } else if self.objects.newest(|_| true).await? == Some(self.cut.name) {
            return Ok(None);
        }
        Sequel::find(archives, self.cut.frontier.clone(), self.cut.history, damage).await
    }

    /// See [`history_of`](crate::history_of).
    pub fn history(&self) -> Option<Era> {
        self.cut.history
    }

    /// For the cuts of a cluster that is restored from it, with no sequel.
    pub fn kept(&self, is_exact: bool) -> Kept {
        let Cut { frontier, history, name, .. } = &*self.cut;
        match is_exact {
            true => Kept::nothing_after(frontier, *history),
            false => Kept::all_upto(frontier, *history, *name),
        }
    }

    pub fn with_cipher(self, cipher: Cipher) -> Self {
        Self { objects: self.objects.with_cipher(cipher), ..self }
    }

    pub fn time_ms(&self) -> u64 {
        self.cut.name.time_ms
    }

    fn written(&self, id: PartitionId) -> &Written {
        self.cut.tracks[&id].written.as_ref().expect("the cut is whole")
    }

    /// Those that these partitions may need.
    pub(crate) async fn slices(&self, ids: &[PartitionId]) -> Result<Slices> {
        let Some(since) = ids.iter().map(|id| self.written(*id).base.since).min() else {
            return Ok(Vec::new());
        };
        let (mut names, last) = (Vec::new(), self.cut.name);
        for span in since.span..=last.round.span {
            names.extend(self.objects.cuts_in(span).await?);
        }
        names.retain(|name| (since..=last.round).contains(&name.round));
        let is_needed = |slice: &Slice| ids.iter().any(|id| self.is_kin(*id, slice.partition));
        let read = async |name| {
            // One that no later cut follows may be damaged, or gone.
            let step = self.objects.step(name).await.map(|(mut step, _)| {
                step.slices.retain(is_needed);
                step
            });
            (name, step)
        };
        let steps = stream::iter(names).map(read).buffer_unordered(CUTS_AT_ONCE);
        let mut steps: BTreeMap<_, _> = steps.collect().await;
        let (mut slices, mut next) = (Vec::new(), Some(last));
        while let Some(name) = next.filter(|name| name.round >= since) {
            let step = steps.remove(&name);
            let step =
                step.with_context(|| Missing(format!("{name} is not in {}", self.objects)))??;
            slices.extend(step.slices.into_iter().rev().map(|slice| (name.round, slice)));
            next = step.after;
        }
        slices.reverse();
        Ok(slices)
    }

    fn is_kin(&self, id: PartitionId, other: PartitionId) -> bool {
        let Written { base, heirs, .. } = self.written(id);
        other == base.partition || heirs.contains(&other)
    }

    async fn listing(&self, id: PartitionId) -> Result<Listing> {
        let Written { base, extent, .. } = self.written(id);
        Ok(postcard::from_bytes(&self.objects.get(&base.listing(extent), None).await?)?)
    }

    async fn fetch(
        &self,
        id: PartitionId,
        parts: Vec<Part>,
        mut take: impl AsyncFnMut(Part, Bytes) -> Result<()>,
    ) -> Result<()> {
        let base = &self.written(id).base;
        let get = async |part| anyhow::Ok((part, self.objects.get(&base.part(part), None).await?));
        let mut parts = stream::iter(parts).map(get).buffered(PARTS_AT_ONCE);
        while let Some((part, bytes)) = parts.try_next().await? {
            take(part, bytes).await?;
        }
        Ok(())
    }

    /// Hands out the entries that lead to the log's commit, from `start` or else from the base.
    async fn walk(
        &self,
        id: PartitionId,
        slices: &Slices,
        start: Option<(u64, CommitNo)>,
        mut take: impl AsyncFnMut(Vec<(PartitionId, Bytes)>) -> Result<()>,
    ) -> Result<()> {
        let Written { base, extent, heirs } = self.written(id);
        // Only the entries show on which side of a split the rows are.
        let start = start.filter(|_| heirs.is_empty());
        let (entry, commit) = start.unwrap_or((extent.from.entry, extent.from.commit));
        let target = self.frontier.partitions[usize::from(id.0)].commit;
        let mut walk =
            Walk { partition: base.partition, heirs: heirs.clone(), entry, commit, target };
        let needed = slices.iter().filter(|(round, slice)| {
            *round >= base.since && slice.last_commit >= commit && self.is_kin(id, slice.partition)
        });
        let get = async |(round, slice): &(Round, Slice)| {
            let name = round.slices(slice.object);
            anyhow::Ok((slice.partition, self.objects.get(&name, Some(slice.bytes.clone())).await?))
        };
        let mut fetched = stream::iter(needed).map(get).buffered(SLICES_AT_ONCE);
        while let Some((of, slice)) = fetched.try_next().await? {
            take(walk.follow(of, &slice)?).await?;
        }
        ensure!(walk.commit >= target, "its entries end at commit {}, not {target}", walk.commit);
        Ok(())
    }

    async fn for_each(
        &self,
        ids: &[PartitionId],
        work: impl AsyncFn(PartitionId, &Slices) -> Result<()>,
    ) -> Result<()> {
        let slices = self.slices(ids).await?;
        let work = async |id| work(id, &slices).await.with_context(|| format!("partition {id}"));
        stream::iter(ids.iter().copied())
            .map(work)
            .buffer_unordered(PARTITIONS_AT_ONCE)
            .try_collect()
            .await
    }

    /// Reads every byte that a restore would, and follows each partition's entries to its commit.
    pub async fn verify(&self) -> Result<()> {
        let ids = self.frontier.map.partition_ids().filter(|id| self.cut.has(*id));
        self.verify_some(&ids.collect_vec()).await
    }

    pub(crate) async fn verify_some(&self, ids: &[PartitionId]) -> Result<()> {
        let verify = async |id, slices: &Slices| {
            let parts = self.listing(id).await?.parts(PART_BYTES).collect();
            self.fetch(id, parts, async |_, _| Ok(())).await?;
            self.walk(id, slices, None, async |_| Ok(())).await
        };
        self.for_each(ids, verify).await
    }

    /// The same as far as that needs no secret: every object is there, and matches its checksum.
    pub async fn verify_checksums(&self) -> Result<()> {
        let verify = async |id, slices: &Slices| {
            let all = self.objects_of(id, slices).await?;
            let check = async |(name, range): (String, _)| {
                unless_encrypted(self.objects.get(&name, range).await).map(drop)
            };
            stream::iter(all).map(check).buffer_unordered(SLICES_AT_ONCE).try_collect().await
        };
        self.for_each(&self.frontier.map.partition_ids().collect_vec(), verify).await
    }

    /// Whether every object is there on which later cuts would build. It reads no base or slice.
    pub(crate) async fn is_complete(&self) -> Result<bool> {
        let written = self.cut.tracks.iter().filter(|(_, track)| track.written.is_some());
        let ids = Vec::from_iter(written.map(|(id, _)| *id));
        let Some(slices) = unless_lost(self.slices(&ids).await)? else { return Ok(false) };
        let mut listed = BTreeMap::new();
        for id in ids {
            let Some(all) = unless_lost(self.objects_of(id, &slices).await)? else {
                return Ok(false);
            };
            for (name, _) in all {
                let (folder, file) = name.rsplit_once('/').expect("it is in a span");
                if !listed.contains_key(folder) {
                    listed.insert(folder.to_owned(), self.objects.list(folder).await?);
                }
                if listed[folder].binary_search(&file.into()).is_err() {
                    return Ok(false);
                }
            }
        }
        // The slices that a first base will need were not looked for.
        Ok(self.cut.tracks.values().all(|track| track.written.is_some()))
    }

    async fn objects_of(
        &self,
        id: PartitionId,
        slices: &Slices,
    ) -> Result<Vec<(String, Option<Range<u64>>)>> {
        let (base, listing) = (&self.written(id).base, self.listing(id).await?);
        let slices =
            slices.iter().filter(|it| it.0 >= base.since && self.is_kin(id, it.1.partition));
        let slices = slices.map(|(round, it)| (round.slices(it.object), Some(it.bytes.clone())));
        let all = listing.parts(PART_BYTES).map(|part| (base.part(part), None)).chain(slices);
        Ok(all.collect())
    }

    /// Leaves a finished seed of each of these partitions on `disk`.
    pub async fn restore(&self, disk: &Disk, ids: &[PartitionId]) -> Result<()> {
        self.for_each(ids, async |id, slices| self.restore_one(disk, id, slices).await).await
    }

    pub(crate) async fn restore_one(
        &self,
        disk: &Disk,
        id: PartitionId,
        slices: &Slices,
    ) -> Result<()> {
        let seed = Arc::new(match disk.seed(group(id))? {
            Some(seed) => seed,
            None => self.plant(disk, id).await?,
        });
        disk.intake(group(id)).clear()?;
        if seed.is_finished()? {
            return Ok(());
        }
        let apply = async |entries: Vec<(PartitionId, Bytes)>| {
            let seed = seed.clone();
            let apply = move || {
                for (partition, entries) in &entries.into_iter().chunk_by(|it| it.0) {
                    let mut machine = machine(partition, &seed.view())?;
                    entries.into_iter().try_for_each(|it| seed.apply(&mut machine, &it.1))?;
                }
                fail::fail_point!("restore.step");
                Ok(())
            };
            spawn_blocking(apply).await?
        };
        self.walk(id, slices, Some(head(&seed.view())), apply).await?;
        let target = &self.frontier.partitions[usize::from(id.0)];
        ensure!(
            hash_of(&seed.view(), target.commit) == Some(target.hash),
            "its entries do not lead to the log's commit"
        );
        let name = xxh3_128(format!("{self} {id}").as_bytes());
        spawn_blocking(move || seed.finish(name)).await??;
        fail::fail_point!("restore.step");
        Ok(())
    }

    async fn plant(&self, disk: &Disk, id: PartitionId) -> Result<Seed> {
        let (listing, intake) = (self.listing(id).await?, disk.intake(group(id)));
        let write = async |part, bytes: Bytes| {
            let intake = intake.clone();
            spawn_blocking(move || intake.write(part, &bytes)).await??;
            fail::fail_point!("restore.step");
            Ok(())
        };
        self.fetch(id, intake.missing("archive", &listing, PART_BYTES)?, write).await?;
        let disk = disk.clone();
        let seed = spawn_blocking(move || disk.seed_from_intake(group(id), &listing)).await??;
        fail::fail_point!("restore.step");
        Ok(seed)
    }
}
