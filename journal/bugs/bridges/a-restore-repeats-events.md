# A restore sends a bridge events again under new ids

Found by reading.

## How it shows

What a bridge was owed at the backup's moment, and took afterwards, comes again after a restore.

## Cause

The record that it was taken is lost with all else since then, and a bridge cannot be asked what it has.

## Fix

None. To drop what is queued would lose all that a bridge had not taken. Ids that follow from the items would help only if the transactions
were cut in the same places again, which depends on timing, and only a bridge that remembers more than the last.

## Test

`restore_repeats_events_to_a_bridge.py`, which is expected to fail.
