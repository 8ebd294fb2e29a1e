# Under an old log, partitions were founded a second time, and forcing could keep the empty twin

Found by the model-run test of the operator's tools.

## How it showed

The log's disks went back to before three stores were added and the first three drained. The drained stores founded every
partition anew. `force-recovery` then renewed the log from empty twins, and accounts were gone. A partition that was left out of a
restore started empty in the same way.

## Cause

A founder asked only the stores in the map, and the old map did not list the holders.

## Fix

A partition is founded empty only if the log has ordered none of its commits, or by forcing. Otherwise its replicas show as
`empty`, the status says that history is lost, and they join the real group as soon as its holders are heard. A new cluster's
partitions each ask the log once before they are founded.

A log from before a partition's very first commit still cannot tell.

## Test

`an_old_log_has_no_partition_founded_a_second_time` and `stores_that_are_all_empty_found_no_partition_again_unless_they_are_forced` in
`crates/halyard/tests/operations/lost_history.rs`.
