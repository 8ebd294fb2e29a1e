# A rejoin brought back an older history visibility

Found by the model-run test of the fixes to forks. No release had it.

## How it showed

A room had gone from `world_readable` to `joined` before our first join. We rejoined through an honest server that had missed that.
The room was `world_readable` again here, and a stranger read new messages.

## Cause

Any value but a membership counted as later than ours if it was new to us. Release 0.6.0 had that test too, but there the lacking
leave of our user kept the old tips, and resolution chose rightly.

## Fix

Such a value must also be deeper than ours, and dated no earlier. Otherwise ours is [upheld](../../tips-from-before-a-rejoin.md),
unless it loses a resolution against the other. The cost is one small resolution for each such key.

## Test

`an_older_value_that_is_new_to_us_replaces_nothing` in `crates/store/rooms/tests/rooms/rejoins.rs`.
