# A send that was repeated across the move made two events

Found by the model-run test of the move.

## How it showed

Synapse stored a message just before it stopped. The client repeated the request at Halyard.

## Cause

Synapse's transaction ids were not read.

## Fix

The last pass brings all that Synapse still has. The moved event has no `transaction_id` in a sync, so the client learns its id from the repeat's
answer.

## Test

`send_retried_across_the_move_is_doubled.py`, under `tests/known_issues`.
