# A partition that failed during one inquiry stopped all removals

Found by the model-run test of clients and connectors.

## How it showed

200 s after his removal, a user on a healthy partition still had his session.

## Cause

The round waited, without a limit, to store another user's new token.

## Fix

That is stored apart from the round.

## Test

`fixed/moderation/dead_partition_stops_all_removals.py`.
