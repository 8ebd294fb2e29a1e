# A bridge's delayed event lost its date and was rate-limited

Found by the model-run test of the admin API.

## How it showed

With a delay, `ts` had no effect, and a bridge's own user was held to 50 events a second.

## Cause

Nothing recorded that a bridge had scheduled it.

## Fix

From format 6 the date and the exemption are stored beside the event. Before that a delay with `ts` gets 400.

## Test

`a_worker_that_takes_over_learns_the_first_claim_and_the_privileges` in `crates/store/accounts/tests/accounts/delayed.rs`, and
`bridges_delayed_event_loses_its_date.py`.
