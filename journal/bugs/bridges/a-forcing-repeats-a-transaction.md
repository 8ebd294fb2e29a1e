# A forcing repeated a bridge's transaction under a new id

Found by the model-run test of admins' tools.

## How it showed

The log's disk was lost just as a bridge took a transaction. No store had lost anything, but after `force-recovery` the message came under a second id.

## Cause

A transaction is a range of positions. The forcing gave its commits new ones, so the courier began another.

## Fix

From format 6 on, a transaction also names each partition's newest commit and its hash. If all of those are kept, the items up to them are sent
under the old id, and then deleted.

Reading also showed that a full transaction could gain items under its old id, once a forcing had moved others out of it. A bridge would skip
those. So a new epoch gives a full transaction a new id.

## What is left

Events still come twice if their transaction was full, if a partition was split or lost a commit, or if they were ordered while the transaction was being stored.
Closing the last case would have each event wait for one more commit.

## Test

The finder's script, on real processes. The full transaction has none.
