# A sync of over 512 MiB is refused for good

Found by the model-run reading of the journal and the docs.

## How it showed

While a device was away, its user stored 560 MB of account data. Every sync of it then got 413. As much state in one room does the same.

## Cause

An answer is built whole, within a budget, and nothing bounded what it may need.

## Fix

An account now holds at most 256 MiB of data. A total is kept in whole KiB, so a read marker that moves does not touch it. An account of an
earlier release is counted at its first change of size, and keeps what it has.

**A room's state is still open.** A quota on it would make servers disagree, and a reset needs more than the sync that it replaces. Ending the sync at an
earlier position would save the token, but not an initial sync. That needs answers that are sent as they are read, which was not tried.

## Test

`an_account_holds_no_more_data_than_a_sync_can_carry` in `crates/store/accounts/tests/accounts/data.rs`.
`known_issues/stress/huge_sync_is_refused_for_good.py` shows what is left.
