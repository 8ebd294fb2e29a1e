# A move waited for a store that was dead and drained

Found by a model-run test of draining.

## How it showed

A store was drained just as another died, and some replicas were sent to the dead one. That was drained too. Both drains were still stuck after 40 s.

## Cause

A group that was moving turned to another store only if its target was full, or had been down for `replace_after_s`.

## Fix

It also does so if its target is down and drained, and is no voter yet.

## Test

`a_move_to_a_dead_store_turns_elsewhere_once_that_is_drained` in `crates/log/src/map/placement/tests.rs`.
