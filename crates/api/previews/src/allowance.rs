//! Bounds the pictures that one worker stores in a day. Beyond that, previews come without one.

use std::collections::HashMap;

use ruma::{OwnedUserId, UserId};

const DAY_MS: u64 = 86_400_000;
const BYTES_AN_ACCOUNT: usize = 64 << 20;
const BYTES_IN_ALL: usize = 2 << 30;
/// So that the bytes also bound the number of files.
const LEAST_COUNTED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Allowance {
    day: u64,
    in_all: usize,
    by_account: HashMap<OwnedUserId, usize>,
}

impl Allowance {
    pub fn has_room(&mut self, user: &UserId, now_ms: u64) -> bool {
        if self.day != now_ms / DAY_MS {
            *self = Self { day: now_ms / DAY_MS, ..Self::default() };
        }
        self.in_all < BYTES_IN_ALL
            && self.by_account.get(user).is_none_or(|it| *it < BYTES_AN_ACCOUNT)
    }

    pub fn count(&mut self, user: &UserId, bytes: usize) {
        let bytes = bytes.max(LEAST_COUNTED_BYTES);
        self.in_all += bytes;
        *self.by_account.entry(user.to_owned()).or_default() += bytes;
    }
}

#[cfg(test)]
mod tests {
    use ruma::user_id;

    use super::*;

    #[test]
    fn one_account_uses_up_only_its_own_share_and_only_for_the_day() {
        let (mut allowance, ann) = (Allowance::default(), user_id!("@ann:a"));
        allowance.count(ann, BYTES_AN_ACCOUNT);
        assert!(!allowance.has_room(ann, 1) && allowance.has_room(user_id!("@bob:a"), 1));
        assert!(allowance.has_room(ann, DAY_MS));
    }
}
