//! Who is joined or invited in an encrypted room, in eight bytes each.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{Arc, LazyLock},
};

use halyard_answer::{StateList, is_present};
use halyard_model::MEMBER;
use ruma::OwnedUserId;

/// Sorted hashes of ids. Their key is secret, so nobody can choose an id that passes for another.
#[derive(Clone)]
pub struct Company(Arc<[u64]>);

fn hash(user: &str) -> u64 {
    static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    KEY.hash_one(user)
}

fn sorted(hashes: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut hashes = Vec::from_iter(hashes);
    hashes.sort();
    hashes.dedup();
    hashes
}

impl Company {
    pub fn new(users: &[OwnedUserId]) -> Self {
        Self(sorted(users.iter().map(|user| hash(user.as_str()))).into())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, user: &str) -> bool {
        self.0.binary_search(&hash(user)).is_ok()
    }

    pub fn take_in(&mut self, changed: &StateList) {
        let members = changed.items().iter().map(|it| &it.event).filter(|it| it.kind == MEMBER);
        let [came, went] = [true, false].map(|is_there| {
            let moved = members.clone().filter(|it| is_present(it.membership) == is_there);
            let users = moved.filter_map(|event| event.state_key.as_deref());
            sorted(users.filter(|user| self.has(user) != is_there).map(hash))
        });
        if !came.is_empty() || !went.is_empty() {
            let stayed = self.0.iter().copied().filter(|it| went.binary_search(it).is_err());
            self.0 = sorted(stayed.chain(came)).into();
        }
    }
}

/// The hashes of a list of users, sorted, each with its place.
pub struct Sought(Vec<(u64, usize)>);

impl Sought {
    pub fn new(users: &[OwnedUserId]) -> Self {
        let mut hashes = Vec::from_iter(users.iter().map(|user| hash(user.as_str())).zip(0..));
        hashes.sort_unstable();
        Self(hashes)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Its cost follows the shorter of the two.
    pub fn places_in(&self, Company(company): &Company) -> Vec<usize> {
        if self.0.len() < company.len() {
            let found = self.0.iter().filter(|(hash, _)| company.binary_search(hash).is_ok());
            return found.map(|(_, place)| *place).collect();
        }
        let find = |hash| self.0.binary_search_by_key(hash, |it| it.0).ok();
        company.iter().filter_map(find).map(|found| self.0[found].1).collect()
    }
}
