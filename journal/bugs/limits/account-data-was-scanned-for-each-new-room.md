# Account data was scanned for each new room

Found by the model-run test of limits.

## How it showed
A user with 60,000 pieces of account data came into 2,000 rooms. Her devices' next syncs took 46 s or failed, and held up other users' reads.

## Cause
A sync reads the account data of each new room. The store answered by scanning all of the user's pieces in the order of their commits.

## Fix
It scans only that room's pieces, in the table that is keyed by room. That costs nothing.

## Test
`a_rooms_data_is_read_without_a_look_at_any_other`.
