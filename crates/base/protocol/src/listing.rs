//! A page of a sorted list whose items lie on all partitions.
//!
//! Each partition counts its matches, and gives the ids of as many as could come before the page's end.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Window {
    pub from: usize,
    pub limit: usize,
    pub backwards: bool,
}

impl Window {
    pub fn end(self) -> usize {
        self.from.saturating_add(self.limit)
    }

    /// Where the next page begins, if there is one.
    pub fn next(self, total: usize) -> Option<usize> {
        Some(self.end()).filter(|end| *end < total)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SortKey {
    Number(i64),
    Text(String),
    Absent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ranked<Id> {
    total: usize,
    first: Vec<(SortKey, Id)>,
}

impl<Id: Ord> Ranked<Id> {
    pub fn new(matches: impl IntoIterator<Item = (SortKey, Id)>, window: Window) -> Self {
        let mut first = Vec::from_iter(matches);
        let total = first.len();
        first.sort_unstable_by(|a, b| if window.backwards { b.cmp(a) } else { a.cmp(b) });
        first.truncate(window.end());
        Self { total, first }
    }

    /// The page, and how many match in all.
    pub fn merge(parts: Vec<Self>, window: Window) -> (Vec<Id>, usize) {
        let total = parts.iter().map(|part| part.total).sum();
        let merged = Self::new(parts.into_iter().flat_map(|part| part.first), window);
        (merged.first.into_iter().skip(window.from).map(|(_, id)| id).collect(), total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_uneven_partitions_make_up_the_sorted_list() {
        for (backwards, expected) in [(false, [0, 3, 6, 1, 4, 2, 5]), (true, [5, 2, 4, 1, 6, 3, 0])]
        {
            let (mut listed, mut next) = (Vec::new(), Some(0));
            while let Some(from) = next {
                let window = Window { from, limit: 2, backwards };
                let parts = [0..0, 0..6, 6..7]
                    .map(|ids| Ranked::new(ids.map(|id| (SortKey::Number(id % 3), id)), window));
                let (page, total) = Ranked::merge(parts.into(), window);
                listed.extend(page);
                next = window.next(total);
            }
            assert_eq!(listed, expected);
        }
    }
}
