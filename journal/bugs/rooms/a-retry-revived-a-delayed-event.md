# A retry revived a cancelled delayed event

Found by the model-run test of the admin API.

## How it showed

A request was repeated after its event was cancelled and 101 others had ended. The event was sent.

## Cause

The only memory of a transaction id was the event's row, and a user keeps 100 final ones.

## Fix

From format 6 the name of a row that goes is kept for good. Those that 0.4.0 deleted cannot be known.

## Test

`no_retry_revives_a_cancelled_event` in `crates/store/accounts/tests/accounts/delayed.rs`.
