# The only node could not be replaced

Found by the model-run test of the operator's tools.

## How it showed

A second node was added to a cluster of one, and the first was drained. The drain never ended, and the cluster now needed both machines.

## Cause

Each group grew to two members when the second node joined. A drain only replaced members, and there was no third node.

## Fix

A group of two shrinks to one if the operator has drained every other node of that role. A death alone shrinks nothing, and
neither does a drain in a group of three.

## Test

`a_drain_with_no_spare_shrinks_a_group_of_two_but_none_of_three` in `crates/log/src/map/placement/tests.rs`.
