# A failed upgrade left its sender in a room that nothing pointed to

Found by a model's reading of the code.

## How it showed

A partition stalled after the new room was made, and the upgrade got 503. Its sender stayed in that room, and a repeat made another.

## Cause

They left it only if the tombstone was refused. Leaving after a tombstone in doubt could have emptied the true successor.

## Fix

After any error the worker settles the upgrade, and tries until the partitions answer. It sends a tombstone in doubt again: the first copy
cannot land after any answer to the second, since both expect the same state. If the old room then names the new one, the addresses move.
Otherwise the sender leaves the new room, or it is barred from being made.

This is held in the worker's memory, so a worker that stops halfway through an upgrade still leaves the room behind.

## Test

`upgrades_that_fail` in `crates/halyard/tests/panics.rs`.
