# A badge lost a missed call

Found by the model-run test of reading.

## How it showed

For about one call in a thousand that came just after its room had been read, that push and the later ones had no `missed_calls`.

## Cause

By reading: a call landed between the reading of the counts and that of the room's last call. The old counts had no call, and so the new call was noted as read.

## Fix

Only the store's count, which comes after both, is noted.

## Cost

At most one more read of the store after each call in a room.

## Test

`a_call_that_comes_just_after_the_counts_were_read_is_in_the_next_badge` in `crates/api/push/src/badge.rs`.
