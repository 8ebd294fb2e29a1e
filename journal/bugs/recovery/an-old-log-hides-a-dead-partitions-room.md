# A log on a snapshot hides a room of a dead partition

Found by the model-run reading of the fixes to recovery.

## How it showed

A user joined her first room on a partition, whose stores then died. Every log node returned to a filesystem snapshot. A worker that started answered her sync without
that room.

## Cause

The log lends its roster of a partition that it cannot check, if its own folders show no copy. A snapshot is no copy.

## Fix

None. Nothing that is up can tell that snapshot from a plain restart of the log. Not lending would be right, but every sync at a new worker would then wait for a dead
partition after such a restart, which `reads_go_on_when_the_log_restarts_while_a_partition_has_no_copy_up` and Contained forbid.

## Test

`keeping/old_log_hides_a_dead_partitions_room.py` shows it.
