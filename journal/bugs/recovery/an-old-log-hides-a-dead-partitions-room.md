# A log on a snapshot hides a room of a dead partition

Found by the model-run reading of the fixes to recovery.

## How it showed

A user joined her first room on a partition, whose stores then died. Every log node returned to a filesystem snapshot. A worker that started answered her sync without
that room.

## Cause

The log lends its roster of a partition that it cannot check, if its own folders show no copy. A snapshot is no copy.

## Fix

Such a log also asks the partition's copies whom their later commits name, and adds those. At first any one copy's answer was enough, so that a partition that had only lost
its majority held up nobody else. But that copy may be the one that missed the join, and the sync then lacked the room all the same. Now the log lends nothing until a majority has
answered, since only a majority must hold every acknowledged commit.

## Cost

After a whole restart of the log while some partition has no majority, a worker that starts serves no sync until it gets that roster from another worker.

## Test

`old_log_hides_a_dead_partitions_room.py`, also with `--two-die`, and `old_log_and_old_copy_hide_a_room.py`.
