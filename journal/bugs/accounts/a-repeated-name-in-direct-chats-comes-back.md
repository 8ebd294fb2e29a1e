# A repeated name in `m.direct` came back

Found by the model-run test of the fixes for stored JSON. No release had it.

## How it showed

If `m.direct` named a user twice, following a room's upgrade replaced the list that counts by the one that it had overridden.

## Cause

The code that edits account data as text changed overridden fields too, and put those last. Sliding sync read both lists as well.

## Fix

Both take only the last of each name.

## Test

`only_the_last_of_a_repeated_name_counts` in `crates/store/accounts/src/room_settings.rs`.
