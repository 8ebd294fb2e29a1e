//! Which partition owns a room, user, alias or server.
//!
//! A cluster begins with some *roots*, and an owner's hash modulo their number picks one. A *split*
//! divides a partition by the next of the hash's [further bits](further_bits): owners with a 0 stay,
//! and those with a 1 go to a *child*, which gets the next id.
//!
//! ```text
//! hash % 2:    0              1          Partition 0 was split twice, and then partition 2.
//! first bit:   0 ──1── 2
//! second bit:  0─1─3   2─1─4
//! ```
//!
//! A split is a commit of the parent, and takes effect where the log orders that. So ownership is a
//! function of a position, and two maps of one epoch with as many partitions agree on every owner.

use std::{
    iter::successors,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ClusterMap, PartitionId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splits {
    done: Arc<Trie>,
    /// Its leader is to split it now. Only one is, so that it can name the child.
    pub under_way: Option<PartitionId>,
    /// These come next, in this order. One may be the child of an earlier one.
    pub due: Vec<PartitionId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<PartitionId>", into = "Vec<PartitionId>")]
struct Trie {
    /// Of each split, oldest first.
    parents: Vec<PartitionId>,
    /// For each partition, its places in `parents`.
    places: Vec<Vec<u16>>,
}

impl From<Vec<PartitionId>> for Trie {
    fn from(parents: Vec<PartitionId>) -> Self {
        let count = parents.iter().map(|id| usize::from(id.0) + 1).max().unwrap_or(0);
        let mut places = vec![Vec::new(); count];
        (0..).zip(&parents).for_each(|(place, id)| places[usize::from(id.0)].push(place));
        Self { parents, places }
    }
}

impl From<Trie> for Vec<PartitionId> {
    fn from(trie: Trie) -> Self {
        trie.parents
    }
}

/// One partition becoming two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub parent: PartitionId,
    pub child: PartitionId,
}

fn hash(owner: &[u8]) -> u32 {
    (xxh3_64(owner) >> u32::BITS) as u32
}

/// What is left of an owner's hash once it has picked a root. Splits use it from the lowest bit up.
pub fn further_bits(owner: &[u8], roots: u16) -> u32 {
    hash(owner) / u32::from(roots)
}

impl PartitionId {
    /// The partition that keeps `owner` until the first split.
    pub fn of(owner: &str, roots: u16) -> Self {
        Self((hash(owner.as_bytes()) % u32::from(roots)) as u16)
    }
}

impl ClusterMap {
    pub const PARTITIONS_MAX: u16 = 4096;
    /// So many further bits are left under any number of roots.
    pub const SPLITS_IN_A_ROW_MAX: usize = 16;

    /// The partition that keeps `owner`: a room id, a user id, an alias or a server name.
    pub fn partition_of(&self, owner: &str) -> PartitionId {
        let (hash, roots) = (hash(owner.as_bytes()), u32::from(self.roots()));
        let (mut id, mut bits) = (PartitionId((hash % roots) as u16), hash / roots);
        let mut takes_owner = |_: &PartitionId| {
            let bit = bits & 1;
            bits >>= 1;
            bit == 1
        };
        while let Some(child) = self.children_of(id).find(&mut takes_owner) {
            id = child;
        }
        id
    }

    /// It grows with each split.
    pub fn partition_count(&self) -> u16 {
        self.partitions.len() as u16
    }

    pub fn partition_ids(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partition_count()).map(PartitionId)
    }

    /// How many partitions the cluster began with.
    pub fn roots(&self) -> u16 {
        self.partition_count() - self.parents().len() as u16
    }

    /// Of each partition that is no root.
    pub fn parents(&self) -> &[PartitionId] {
        self.splits().map_or(&[], |splits| &splits.done.parents)
    }

    pub fn parent_of(&self, id: PartitionId) -> Option<PartitionId> {
        self.parents().get(usize::from(id.0.checked_sub(self.roots())?)).copied()
    }

    /// The partition, its parent and so on: all that have held its owners.
    pub fn ancestry(&self, id: PartitionId) -> impl Iterator<Item = PartitionId> {
        successors(Some(id), |id| self.parent_of(*id))
    }

    /// Oldest first.
    fn children_of(&self, id: PartitionId) -> impl Iterator<Item = PartitionId> {
        let places = self.splits().and_then(|splits| splits.done.places.get(usize::from(id.0)));
        places.into_iter().flatten().map(|place| PartitionId(self.roots() + place))
    }

    /// The splits that have left a partition with its owners, oldest first. Each halved them.
    pub fn path_to(&self, id: PartitionId) -> Vec<Split> {
        let mut path = self.parent_of(id).map_or(Vec::new(), |parent| self.path_to(parent));
        path.retain(|split| split.child <= id);
        path.extend(self.children_of(id).map(|child| Split { parent: id, child }));
        path
    }

    /// Whether some owner is in `id` here, and in `theirs` in a map with the same roots and any splits.
    pub fn shares_owners(&self, id: PartitionId, other: &Self, theirs: PartitionId) -> bool {
        self.ancestry(id).last() == other.ancestry(theirs).last()
            && self.bits_of(id).zip(other.bits_of(theirs)).all(|(ours, theirs)| ours == theirs)
    }

    /// The further bits that all its owners have.
    fn bits_of(&self, id: PartitionId) -> impl Iterator<Item = bool> {
        self.path_to(id).into_iter().map(move |split| self.ancestry(id).any(|it| it == split.child))
    }

    /// The split that a leader is to make now.
    pub fn splitting(&self) -> Option<Split> {
        let child = PartitionId(self.partition_count());
        self.splits()?.under_way.map(|parent| Split { parent, child })
    }

    /// As it will be after the splits that are under way or due.
    pub fn as_planned(&self) -> Self {
        let mut map = self.clone();
        let parents = self.splits().into_iter().flat_map(|it| it.under_way.iter().chain(&it.due));
        parents.for_each(|parent| map.split(*parent));
        map
    }

    /// Adds a child, which begins where its parent is.
    pub fn split(&mut self, parent: PartitionId) {
        let parents = [self.parents(), &[parent]].concat();
        self.partitions.push(self.partitions[usize::from(parent.0)].clone());
        self.set_parents(parents);
    }

    /// For a map that takes the place of another, as in a restore. It must have the placements.
    pub fn set_parents(&mut self, parents: Vec<PartitionId>) {
        self.edit_splits(|splits| {
            (splits.done, splits.under_way) = (Arc::new(parents.into()), None)
        });
    }
}

/// A value for each partition, made when it is first needed. Reading takes no lock.
pub struct PerPartition<T>(Box<[OnceLock<Page<T>>]>);

type Page<T> = Box<[OnceLock<Box<T>>]>;

fn page<T>() -> Box<[OnceLock<T>]> {
    (0..=u8::MAX).map(|_| OnceLock::new()).collect()
}

impl<T> Default for PerPartition<T> {
    fn default() -> Self {
        Self(page())
    }
}

impl<T> PerPartition<T> {
    pub fn get_or_init(&self, id: PartitionId, make: impl FnOnce() -> T) -> &T {
        let [high, low] = id.0.to_be_bytes().map(usize::from);
        self.0[high].get_or_init(page)[low].get_or_init(|| Box::new(make()))
    }

    /// Those that have been made, in the order of their partitions.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter_map(OnceLock::get).flatten().filter_map(|it| Some(&**it.get()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(roots: usize) -> ClusterMap {
        ClusterMap { partitions: vec![Default::default(); roots], ..Default::default() }
    }

    fn owners() -> impl Iterator<Item = String> {
        (0..4000).map(|n| format!("@u{n}:hs.test"))
    }

    #[test]
    fn a_split_moves_about_half_of_its_parents_owners_and_no_others() {
        let mut after = map(3);
        assert!(owners().all(|it| after.partition_of(&it) == PartitionId::of(&it, 3)));
        for parent in [0, 0, 3, 2, 5, 0].map(PartitionId) {
            let (before, child) = (after.clone(), PartitionId(after.partition_count()));
            after.split(parent);
            after = postcard::from_bytes(&postcard::to_stdvec(&after).unwrap()).unwrap();
            let (mut stayed, mut moved) = (0, 0);
            for owner in owners() {
                let (was, is) = (before.partition_of(&owner), after.partition_of(&owner));
                assert!(is == was || (was, is) == (parent, child));
                (stayed, moved) =
                    (stayed + u32::from(is == parent), moved + u32::from(is == child));
            }
            assert!(3 * stayed.abs_diff(moved) < stayed + moved, "{stayed} and {moved}");
        }
    }

    #[test]
    fn a_partitions_path_spells_the_further_bits_of_its_owners() {
        let mut map = map(3);
        [0, 0, 3, 2, 5, 0, 4].into_iter().for_each(|parent| map.split(PartitionId(parent)));
        for owner in owners() {
            let (id, bits) = (map.partition_of(&owner), further_bits(owner.as_bytes(), 3));
            for (depth, Split { child, .. }) in map.path_to(id).into_iter().enumerate() {
                assert_eq!(bits >> depth & 1 == 1, map.ancestry(id).any(|it| it == child));
            }
        }
        assert_eq!([0, 1, 3, 4].map(|id| map.path_to(PartitionId(id)).len()), [3, 0, 2, 3]);
    }
}
