# A delayed leave landed over a later join

Found by the model-run test of connectors.

## How it showed

A room's leader hung just as callers' delayed leaves fell due. Each caller heard that their restart was too late, entered the call again,
and was then thrown out.

## Cause

The event was sent with no stamp.

## Fix

State is stamped with the position of its claim, which any worker can read. If the user has written the key since, it fails with 409. That
costs a fence and a read for each delayed state event.

Until format 6 the worker uses the position at which it first asked for the claim, so only one that takes over can still be late. A sticky
message has no key that the server orders, and is not covered.

## Test

`delayed_state_overtakes_in_a_failover.py`, `delayed_state_lands_over_a_later_write.py`, and
`a_worker_that_takes_over_learns_the_first_claim_and_the_privileges` in `crates/store/accounts/tests/accounts/delayed.rs`.
