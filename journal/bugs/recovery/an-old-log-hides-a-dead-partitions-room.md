# A log on a snapshot hides a room of a dead partition

Found by the model-run reading of the fixes to recovery.

## How it showed

A user joined her first room on a partition, whose stores then died. Every log node returned to a filesystem snapshot. A worker that started answered her sync without
that room.

## Cause

The log lends its roster of a partition that it cannot check, if its own folders show no copy. A snapshot is no copy.

## Fix

Such a log now also asks the partition's copies whom their later commits name, adds those, and lends nothing if no copy answers. So a partition that has only lost its majority
still holds up nobody else.

One case cannot show: the only copy that is up had not got that join either. It is a return to snapshots that nothing within reach contradicts, which the limits list.

## Cost

After a whole restart of the log with no copy of some partition up, a worker that starts serves no sync until it gets that roster from another worker. Such a cluster already refused
every write, which a play of the script's control confirmed.

## Test

`tests/known_issues/fixed/old_log_hides_a_dead_partitions_room.py`, also with `--two-die`.
The case in which the only copy lacks the join is shown by `tests/known_issues/keeping/old_log_and_old_copy_hide_a_room.py`, which is expected to fail.
