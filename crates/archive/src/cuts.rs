//! What is in the archive, and under which names.
//!
//! ```text
//! halyard-archive                                  whose it is, and a random id
//! claim                                            which cluster writes to it, and how far its log has come
//! ages                                             how old the cuts are at least
//! span-00000007/cuts/NUMBER-TIME-whole-RANDOM      or `-partial-`
//! span-00000007/slices/NUMBER-RANDOM               one store's slices of that round
//! span-00000007/bases/NUMBER-PARTITION-RANDOM/     a listing, and each file in parts, by its hash
//! ```
//!
//! A *span* holds what was begun in one hour. It keeps lists short, and is the unit that expires.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use halyard_model::{
    CommitHash, CommitNo, Epoch, Era, Format, Frontier, PartitionId, WithoutReigns,
};
use halyard_replica::{Generation, Part};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Kept, Objects,
    cipher::KeyId,
    objects::{Reserve, sealed, unless_damaged},
    standing::Seat,
    tracks::{Base, Extent, Track},
};

const LABEL: &str = "halyard-archive";
const SPAN_MS: u64 = 3600 * 1000;
/// A base's files are stored in parts of this size.
pub const PART_BYTES: u64 = 8 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub server_name: String,
    /// The fingerprint of the cluster's secret, which is not itself in the archive.
    pub cluster: String,
}

/// By its id, each store knows that it writes to the same place as the log's leader.
#[derive(Serialize, Deserialize)]
pub struct Label {
    pub owner: Owner,
    pub id: u64,
}

/// A round's place among the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round {
    pub span: u32,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutName {
    pub round: Round,
    /// Just after its frontier was taken, by the clock of the log's leader.
    pub time_ms: u64,
    pub is_whole: bool,
    pub random: u32,
}

/// Some of one partition's entries, within an object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub partition: PartitionId,
    /// The end of the object's name.
    pub object: u32,
    pub bytes: Range<u64>,
    pub last_commit: CommitNo,
}

/// The part of a cut that a restore reads of every one on its way.
#[derive(Default, Serialize, Deserialize)]
pub struct Step {
    pub after: Option<CutName>,
    pub slices: Vec<Slice>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Cut {
    pub name: CutName,
    #[serde(with = "WithoutReigns")]
    pub frontier: Frontier,
    /// See [`Frontier::replaced`], which is stored only here.
    pub replaced: Vec<Epoch>,
    /// The latest of any group.
    pub generation: Generation,
    pub tracks: BTreeMap<PartitionId, Track>,
    /// Release 0.4.0 writes none of these, and passes over them. The first is also in the label.
    pub owner: Option<Owner>,
    /// See [`history_of`](crate::opening::history_of).
    pub history: Option<Era>,
    /// That of its writer.
    pub seat: Option<Seat>,
    /// Those that have encrypted since the tracks began.
    pub keys: Option<BTreeSet<KeyId>>,
    pub kept: Option<Kept>,
    /// Rises whenever a cut follows one of another history, since a history can return after an
    /// interlude. Release 0.6.0 writes none.
    pub turn: Option<u64>,
}

pub fn span_folder(span: u32) -> String {
    format!("span-{span:08}")
}

impl Round {
    pub fn after(last: Option<CutName>, time_ms: u64) -> Self {
        last.map_or(Self::default(), |CutName { round, time_ms: earlier, .. }| Self {
            span: round.span + u32::from(earlier / SPAN_MS != time_ms / SPAN_MS),
            number: round.number + 1,
        })
    }

    pub fn slices(self, object: u32) -> String {
        format!("{}/slices/{:012}-{object:08x}", span_folder(self.span), self.number)
    }
}

impl Base {
    pub fn folder(&self) -> String {
        let (span, number) = (span_folder(self.since.span), self.since.number);
        format!("{span}/bases/{number:012}-{}-{:08x}", self.partition, self.random)
    }

    pub fn part(&self, part: Part) -> String {
        format!("{}/{}", self.folder(), part_name(part))
    }

    pub fn listing(&self, extent: &Extent) -> String {
        format!("{}/listing-{:016x}-{}", self.folder(), extent.from.entry, extent.upto)
    }
}

/// Whether an object is a slice or a part of a base.
pub fn holds_rows(name: &str) -> bool {
    name.contains("/slices/") || name.contains("/bases/") && !name.contains("/listing-")
}

pub fn part_name(part: Part) -> String {
    format!("{:032x}.{}", part.hash, part.start / PART_BYTES)
}

impl CutName {
    fn parse(span: u32, name: &str) -> Option<Self> {
        let (number, time_ms, kind, random) = name.split('-').collect_tuple()?;
        Some(Self {
            round: Round { span, number: number.parse().ok()? },
            time_ms: time_ms.parse().ok()?,
            is_whole: kind == "whole",
            random: u32::from_str_radix(random, 16).ok()?,
        })
    }
}

impl fmt::Display for CutName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round: Round { span, number }, time_ms, is_whole, random } = *self;
        let kind = if is_whole { "whole" } else { "partial" };
        write!(f, "{}/cuts/{number:012}-{time_ms}-{kind}-{random:08x}", span_folder(span))
    }
}

impl Cut {
    pub fn lineage(&self) -> impl Iterator<Item = Epoch> {
        self.replaced.iter().copied().chain([self.frontier.epoch])
    }

    pub fn commits(&self) -> Vec<(CommitNo, CommitHash)> {
        self.frontier.partitions.iter().map(|it| (it.commit, it.hash)).collect()
    }

    /// Whether that partition can be read as of this cut.
    pub fn has(&self, id: PartitionId) -> bool {
        let target = &self.frontier.partitions[usize::from(id.0)];
        self.name.is_whole || self.tracks.get(&id).is_some_and(|it| it.is_at(target))
    }

    /// Whether no history was given up between this cut and a log with these.
    pub fn is_of(&self, epoch: Epoch, history: Option<Era>) -> bool {
        self.frontier.epoch == epoch && self.history.zip(history).is_none_or(|(a, b)| a == b)
    }

    /// The first span that a restore to this cut or a later one reads.
    pub fn first_span(&self) -> u32 {
        let bases = self.tracks.values().flat_map(Track::bases);
        bases.map(|base| base.since.span).fold(self.name.round.span, u32::min)
    }
}

impl Objects {
    /// With its [print](Self::find_with_print).
    pub(crate) async fn label(&self) -> Result<Option<(Label, u64)>> {
        let Some((label, print)) = self.find_with_print(LABEL, None).await? else {
            return Ok(None);
        };
        Ok(Some((serde_json::from_slice(&label)?, print)))
    }

    /// Returns its print.
    pub(crate) async fn put_label(&self, label: &Label) -> Result<u64> {
        self.put(LABEL, sealed(vec![serde_json::to_vec(label)?.into()]), Reserve::NONE).await?;
        Ok(self.label().await?.with_context(|| format!("{self} has been emptied"))?.1)
    }

    pub(crate) async fn spans(&self) -> Result<Vec<u32>> {
        let names = self.list("").await?;
        Ok(names.iter().filter_map(|name| name.strip_prefix("span-")?.parse().ok()).collect())
    }

    /// Oldest first.
    pub(crate) async fn cuts_in(&self, span: u32) -> Result<Vec<CutName>> {
        let names = self.list(&format!("{}/cuts", span_folder(span))).await?;
        Ok(names.iter().filter_map(|name| CutName::parse(span, name)).collect())
    }

    pub(crate) async fn newest(&self, test: impl Fn(&CutName) -> bool) -> Result<Option<CutName>> {
        for span in self.spans().await?.into_iter().rev() {
            if let Some(found) = self.cuts_in(span).await?.into_iter().rfind(&test) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    pub(crate) async fn newest_readable(&self, test: fn(&CutName) -> bool) -> Result<Option<Cut>> {
        for span in self.spans().await?.into_iter().rev() {
            for name in self.cuts_in(span).await?.into_iter().rev() {
                if test(&name)
                    && let Some(cut) = unless_damaged(self.cut(name).await)?
                {
                    return Ok(Some(cut));
                }
            }
        }
        Ok(None)
    }

    /// The cluster's format, the step, and the rest as compressed JSON.
    pub(crate) async fn put_cut(&self, step: &Step, cut: &Cut, reserve: Reserve) -> Result<()> {
        let start = postcard::to_stdvec(&(cut.frontier.map.format(), step))?;
        let rest = lz4_flex::compress_prepend_size(&serde_json::to_vec(cut)?);
        self.put(&cut.name.to_string(), sealed(vec![start.into(), rest.into()]), reserve).await
    }

    pub(crate) async fn step(&self, name: CutName) -> Result<(Step, Bytes)> {
        let object = self.get(&name.to_string(), None).await?;
        let (format, rest) = postcard::take_from_bytes::<Format>(&object)?;
        ensure!(
            format <= Format::NEWEST,
            "{self} has format version {format}, and this build knows none after {}",
            Format::NEWEST
        );
        let (step, rest) = postcard::take_from_bytes(rest)?;
        Ok((step, object.slice_ref(rest)))
    }

    pub(crate) async fn cut(&self, name: CutName) -> Result<Cut> {
        let json = lz4_flex::decompress_size_prepended(&self.step(name).await?.1);
        let json = json.ok().with_context(|| format!("{name} in {self} is damaged"))?;
        let mut cut: Cut = serde_json::from_slice(&json)?;
        cut.frontier.replaced = cut.replaced.as_slice().into();
        Ok(cut)
    }
}
