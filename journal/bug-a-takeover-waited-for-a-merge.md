# A dead worker's devices in other rooms waited for the readers of a merge

Found by the model-run test of scale.

## How it showed

One of two one-core workers was killed while 3,000 devices read a merge of 20,000 memberships. Another room's p99 was under 40 ms in some
runs of `halyard sim time crowded-merge`, and 313 to 581 ms in others, against 200. The bystander's worker was drawn at random.

## Cause

Devices that come from another worker catch up 64 at a time. A reader of the merge kept its place among those while it
[waited for its turns](bug-a-merge-fills-the-run-queue.md), so a device with nothing to read waited for nearly all that had come before it.

## Fix

It gives up that place when it begins to take turns. Devices with older tokens keep theirs: after a restart those are all devices, and the bound
protects the stores. The case now has a bystander on each worker.

## Test

`a_device_from_a_dead_worker_does_not_wait_for_those_that_read_a_merge` in `crates/sync/worker/tests/sync/floods.rs`.
