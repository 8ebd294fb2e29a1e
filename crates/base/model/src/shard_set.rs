//! A set of shards, which is stored and sent as runs.

use std::ops::{BitAnd, BitOr, Sub};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Shard;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Runs", into = "Runs")]
pub struct ShardSet(RoaringBitmap);

impl Eq for ShardSet {}

/// For each run, the gap before it and its length.
type Runs = Vec<(u16, u16)>;

impl ShardSet {
    pub fn all() -> Self {
        Self((0..Shard::COUNT.into()).collect())
    }

    pub fn contains(&self, shard: Shard) -> bool {
        self.0.contains(shard.0.into())
    }

    /// Puts it in or takes it out, and says whether that changed the set.
    pub fn set(&mut self, shard: Shard, is_in: bool) -> bool {
        if is_in { self.0.insert(shard.0.into()) } else { self.0.remove(shard.0.into()) }
    }

    pub fn len(&self) -> usize {
        self.0.len() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = Shard> {
        self.0.iter().map(|shard| Shard(shard as u16))
    }
}

impl FromIterator<Shard> for ShardSet {
    fn from_iter<I: IntoIterator<Item = Shard>>(shards: I) -> Self {
        Self(shards.into_iter().map(|shard| u32::from(shard.0)).collect())
    }
}

macro_rules! operator {
    ($name:ident, $method:ident) => {
        impl $name for &ShardSet {
            type Output = ShardSet;

            fn $method(self, other: Self) -> ShardSet {
                ShardSet((&self.0).$method(&other.0))
            }
        }
    };
}

operator!(BitAnd, bitand);
operator!(BitOr, bitor);
operator!(Sub, sub);

impl From<ShardSet> for Runs {
    fn from(set: ShardSet) -> Self {
        let (mut runs, mut end) = (Self::new(), 0);
        for Shard(shard) in set.iter() {
            match runs.last_mut() {
                Some((_, length)) if shard == end => *length += 1,
                _ => runs.push((shard - end, 1)),
            }
            end = shard + 1;
        }
        runs
    }
}

impl TryFrom<Runs> for ShardSet {
    type Error = &'static str;

    fn try_from(runs: Runs) -> Result<Self, Self::Error> {
        let (mut set, mut end) = (RoaringBitmap::new(), 0);
        for (gap, length) in runs {
            let start = end + u32::from(gap);
            end = start + u32::from(length);
            if end > Shard::COUNT.into() {
                return Err("a run goes past the last shard");
            }
            set.extend(start..end);
        }
        Ok(Self(set))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_takes_a_few_bytes_and_none_goes_past_the_last_shard() {
        let set = ShardSet::from_iter([0, 7].into_iter().chain(1000..4096).map(Shard));
        let bytes = postcard::to_stdvec(&set).unwrap();
        assert_eq!((postcard::from_bytes(&bytes), bytes.len()), (Ok(set), 9));
        assert!(ShardSet::try_from(vec![(4095, 2)]).is_err());
    }
}
