# After forcing without a partition, nobody can sync

Found by the model-run test of the fixes to recovery.

## How it showed

Two of five stores died as `force-recovery` sealed the log, and a second run renewed it without their three partitions. Of 24 users,
11 could send and none could sync until those stores were back.

## Cause

Read in the code, not traced: in a new epoch a worker needs a fresh roster from every partition, and borrows none from an earlier
epoch (`crates/sync/worker/src/load/rosters.rs`).

## Why it is still open

No fix has been tried yet.

## Test

`known_issues/operator/left_out_partition_stops_every_sync.py`, which is expected to fail.
