//! How much an account or another server may write: a share of the space that is left.
//!
//! The quota shrinks as the disk fills, so no few accounts can fill it, whatever its size and however
//! many bytes their writes turn into. Stores hold about the same, so the account's own stands for all.
//! Nothing is refunded. Instead a write counts for half as much after each [`HALF_LIFE_MS`].

use halyard_model::now_ms;
use halyard_partition::{Builder, Table, TableNo};
use halyard_protocol::accounts::CountWrites;
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

const WRITTEN: Table<OwnedUserId, Written> = Table::new(TableNo::WrittenBytes);

const HALF_LIFE_MS: f64 = 30.0 * 86_400_000.0;
const SHARE_OF_SPARE: f64 = 1.0 / 8.0;
/// Another server speaks for many, so it may have written as much as is left.
const SHARES_OF_A_SERVER: u64 = 8;
/// Months of an ordinary account's writes. Only a full disk refuses those.
const LEAST_QUOTA_BYTES: f64 = (16 << 20) as f64;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Written {
    bytes: f64,
    as_of_ms: u64,
}

impl Written {
    fn with(self, bytes: u32, now_ms: u64) -> Self {
        let half_lives = now_ms.saturating_sub(self.as_of_ms) as f64 / HALF_LIFE_MS;
        Self { bytes: self.bytes / half_lives.exp2() + f64::from(bytes), as_of_ms: now_ms }
    }

    fn fits(self, spare_bytes: u64) -> bool {
        self.bytes <= LEAST_QUOTA_BYTES.max(spare_bytes as f64 * SHARE_OF_SPARE)
    }
}

/// `space` says how much this store can still take, and how much of its disk is taken.
pub fn register(builder: &mut Builder, space: impl Fn() -> (u64, u64) + Send + Sync + 'static) {
    builder.command(move |txn, CountWrites { user, bytes }| {
        let written = WRITTEN.get(txn, &user).unwrap_or_default().with(bytes, now_ms());
        if bytes > 0 {
            WRITTEN.put(txn, &user, &written);
        }
        let (spare, taken) = space();
        Ok(match user.localpart() {
            // Much of what a server writes is soon deleted, so that alone does not show it to fill the disk.
            "*" => taken <= spare || written.fits(spare.saturating_mul(SHARES_OF_A_SERVER)),
            _ => written.fits(spare),
        })
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_accounts_whose_writes_grow_fivefold_leave_space_and_may_write_again_later() {
        let (mut spare, mut accounts) = (100 << 30, [Written::default(); 10]);
        while accounts[0].fits(spare) {
            accounts = accounts.map(|written| written.with(1 << 20, 0));
            spare -= (10 * 5) << 20;
        }
        assert_eq!(spare >> 30, 13);
        assert!(accounts[0].with(500 << 20, HALF_LIFE_MS as u64).fits(spare));
    }
}
