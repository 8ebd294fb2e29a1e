//! How much an account or another server may write: a share of the space that is left.
//!
//! The quota shrinks as the disk fills, so no few accounts can fill it, whatever its size and however
//! many bytes their writes turn into. A write counts for half as much after each [`HALF_LIFE_MS`]. Only
//! a server is refunded, since most of what it sends is soon replaced or deleted.

use halyard_model::now_ms;
use halyard_partition::{Builder, Table, TableNo, Txn};
use halyard_protocol::{
    Payer, Usage,
    accounts::{CountBytes, Space},
};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

const WRITTEN: Table<OwnedUserId, Written> = Table::new(TableNo::WrittenBytes);
/// By account and [`Usage`].
const FETCHED: Table<(OwnedUserId, u8), Written> = Table::new(TableNo::FetchedBytes);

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
    fn with(self, bytes: i64, now_ms: u64) -> Self {
        let half_lives = now_ms.saturating_sub(self.as_of_ms) as f64 / HALF_LIFE_MS;
        Self { bytes: (self.bytes / half_lives.exp2() + bytes as f64).max(0.0), as_of_ms: now_ms }
    }

    fn fits(self, spare_bytes: u64) -> bool {
        self.bytes <= LEAST_QUOTA_BYTES.max(spare_bytes as f64 * SHARE_OF_SPARE)
    }
}

/// `own_space` is that of this store's disk.
pub fn register(
    builder: &mut Builder,
    own_space: impl Fn() -> Space + Clone + Send + Sync + 'static,
) {
    builder.command(move |txn, CountBytes { payer, bytes, space }| {
        Ok(count(txn, &payer, bytes, space.unwrap_or_else(&own_space)))
    });
}

fn count(txn: &mut Txn, payer: &Payer, bytes: i64, space: Space) -> bool {
    let usage = if payer.usage == Usage::Deposit { Usage::LargeJoins } else { payer.usage };
    let key = (&payer.user, usage as u8);
    let earlier = match payer.usage {
        Usage::Writes => WRITTEN.get(txn, &payer.user),
        _ => FETCHED.get(txn, key),
    };
    let written = earlier.unwrap_or_default().with(bytes, now_ms());
    let Space { spare, taken } = space;
    let fits = match payer.usage {
        // For a while the group's log holds each byte too.
        Usage::Deposit => 2.0 * written.bytes <= space.open_to_others() as f64,
        Usage::LargeJoins => true,
        // The count knows nothing of compression or purges, so alone it does not show that the disk fills.
        _ if payer.is_server() => {
            taken <= spare || written.fits(spare.saturating_mul(SHARES_OF_A_SERVER))
        }
        _ => written.fits(spare),
    };
    match payer.usage {
        _ if bytes == 0 => {}
        Usage::Writes => WRITTEN.put(txn, &payer.user, &written),
        Usage::Deposit if !fits && bytes > 0 => {}
        _ => FETCHED.put(txn, key, &written),
    }
    fits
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
