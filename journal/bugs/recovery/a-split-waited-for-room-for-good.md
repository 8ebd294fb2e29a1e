# A split that waited for room could not be cancelled

Found by the model-run test of recovery.

## How it showed

The stores of one partition were full when its split was asked for. `split --cancel` did not take it back, and no other partition could be split.

## Cause

The log began the split without looking at the disks, and the partition's leader then waited for room. One that has begun may already
have its commit, so it cannot be taken back.

## Fix

A split begins only while its stores and most of the log have room, so until then it can be cancelled. One that has begun uses the stores'
reserve, since it links files and copies none. The cluster's own choice passes over a partition that is not well.

## Test

`a_request_counts_once_and_waits_until_the_parents_copies_are_well` in `crates/log/src/map/splits.rs`, and the script
`split_that_waits_for_room_cannot_be_cancelled.py`.
