//! Immutable maps from numbers to numbers that share structure, in memory and on disk alike.
//!
//! A map is a radix tree of fixed height, named by the number of its root branch. A change copies
//! one path, and a comparison skips every shared branch, so both cost what differs. The branches
//! that a commit makes are packed into pages, so a state event adds one row. The value 0 stands
//! for "absent".

use std::{cell::RefCell, sync::Arc};

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Storage;

const DIGIT_BITS: u32 = 4;
const WIDTH: usize = 1 << DIGIT_BITS;
/// The root's digit is this far up the key, which leaves room for 268 million keys.
const ROOT_SHIFT: u32 = 6 * DIGIT_BITS;
const PAGE_BRANCHES: u32 = 32;

/// Values at the lowest level, and branch numbers above it. Branch 0 is the empty one.
type Branch = [u32; WIDTH];

#[derive(Debug, Serialize, Deserialize)]
pub struct Page(Vec<Branch>);

impl Page {
    pub fn bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }
}

/// Equal tries hold equal maps. The reverse need not be true.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Trie(u32);

impl Trie {
    pub const EMPTY: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Difference {
    pub key: u32,
    pub old: u32,
    pub new: u32,
}

/// A branch or value, and which of the compared tries have it.
pub type Held = (u32, FixedBitSet);

/// All the tries of one room.
pub struct Forest<'a> {
    storage: &'a dyn Storage,
    stored_pages: u32,
    loaded: RefCell<FxHashMap<u32, Arc<Page>>>,
    added: Vec<Branch>,
}

impl<'a> Forest<'a> {
    pub fn new(storage: &'a dyn Storage, stored_pages: u32) -> Self {
        Self { storage, stored_pages, loaded: RefCell::default(), added: Vec::new() }
    }

    pub fn get(&self, trie: Trie, key: u32) -> u32 {
        let shifts = (0..=ROOT_SHIFT).rev().step_by(DIGIT_BITS as usize);
        shifts.fold(trie.0, |branch, shift| self.branch(branch)[digit(key, shift)])
    }

    /// Of two changes to one key, the later wins. Returns `trie` itself if nothing changes.
    pub fn with(&mut self, trie: Trie, changes: impl IntoIterator<Item = (u32, u32)>) -> Trie {
        let mut changes = Vec::from_iter(changes);
        changes.sort_by_key(|(key, _)| *key);
        let fits = changes.last().is_none_or(|(key, _)| key >> ROOT_SHIFT < WIDTH as u32);
        assert!(fits, "a room has outgrown its tries");
        Trie(self.rewrite(trie.0, ROOT_SHIFT, &changes))
    }

    /// In order of key.
    pub fn diff(&self, old: Trie, new: Trie) -> Vec<Difference> {
        let mut found = Vec::new();
        self.diff_below(Difference { key: 0, old: old.0, new: new.0 }, ROOT_SHIFT, &mut found);
        found
    }

    pub fn values(&self, trie: Trie) -> impl Iterator<Item = u32> + use<> {
        self.diff(Trie::EMPTY, trie).into_iter().map(|entry| entry.new)
    }

    /// Each key on which the tries do not all agree, with its values, 0 included.
    pub fn disagreements(&self, tries: &[Trie]) -> Vec<(u32, Vec<Held>)> {
        let roots = tries.iter().enumerate().map(|(index, trie)| {
            let mut holders = FixedBitSet::with_capacity(tries.len());
            holders.insert(index);
            (trie.0, holders)
        });
        let mut found = Vec::new();
        self.disagreements_below(&Vec::from_iter(roots), 0, ROOT_SHIFT, &mut found);
        found
    }

    pub fn into_pages(self) -> Vec<(u32, Arc<Page>)> {
        let pages = self.added.chunks(PAGE_BRANCHES as usize);
        (self.stored_pages..).zip(pages.map(|page| Arc::new(Page(page.to_vec())))).collect()
    }

    fn branch(&self, no: u32) -> Branch {
        let Some(index) = no.checked_sub(1) else { return [0; WIDTH] };
        if let Some(added) = index.checked_sub(self.stored_pages * PAGE_BRANCHES) {
            return self.added[added as usize];
        }
        let mut loaded = self.loaded.borrow_mut();
        let page =
            loaded.entry(index / PAGE_BRANCHES).or_insert_with_key(|no| self.storage.page(*no));
        page.0[(index % PAGE_BRANCHES) as usize]
    }

    fn rewrite(&mut self, no: u32, shift: u32, changes: &[(u32, u32)]) -> u32 {
        let old = self.branch(no);
        let mut new = old;
        for run in changes.chunk_by(|a, b| digit(a.0, shift) == digit(b.0, shift)) {
            let (key, value) = run[run.len() - 1];
            let child = &mut new[digit(key, shift)];
            *child = if shift == 0 { value } else { self.rewrite(*child, shift - DIGIT_BITS, run) };
        }
        if new == old {
            no
        } else if new == [0; WIDTH] {
            0
        } else {
            self.added.push(new);
            let no = self.stored_pages as usize * PAGE_BRANCHES as usize + self.added.len();
            no.try_into().expect("a room has outgrown its branch numbers")
        }
    }

    fn diff_below(&self, at: Difference, shift: u32, found: &mut Vec<Difference>) {
        if at.old == at.new {
            return;
        }
        let children = self.branch(at.old).into_iter().zip(self.branch(at.new));
        for (digit, (old, new)) in (0..).zip(children).filter(|(_, (old, new))| old != new) {
            let child = Difference { key: at.key | digit << shift, old, new };
            match shift {
                0 => found.push(child),
                _ => self.diff_below(child, shift - DIGIT_BITS, found),
            }
        }
    }

    fn disagreements_below(
        &self,
        held: &[Held],
        prefix: u32,
        shift: u32,
        found: &mut Vec<(u32, Vec<Held>)>,
    ) {
        let branches: Vec<Branch> = held.iter().map(|(no, _)| self.branch(*no)).collect();
        for digit in 0..WIDTH {
            if branches.iter().all(|branch| branch[digit] == branches[0][digit]) {
                continue;
            }
            let mut children = FxHashMap::<u32, FixedBitSet>::default();
            for (branch, (_, holders)) in branches.iter().zip(held) {
                children.entry(branch[digit]).or_default().union_with(holders);
            }
            let (key, children) = (prefix | (digit as u32) << shift, Vec::from_iter(children));
            match shift {
                0 => found.push((key, children)),
                _ => self.disagreements_below(&children, key, shift - DIGIT_BITS, found),
            }
        }
    }
}

fn digit(key: u32, shift: u32) -> usize {
    (key >> shift) as usize % WIDTH
}
