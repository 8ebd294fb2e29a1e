# Stores were drained and removed with a child's only copies

Found by the model-run test of recovery.

## How it showed

The log's disks were full, and a partition was split. Its three stores were drained, shown as `drained`, and removed. When the log had room
again, half of the partition's users could neither read nor write.

## Cause

A full log still changes the map, but orders no commit. So the stores made the child, and the parent moved away before the log heard of it.
The child then got the parent's placement of that later moment, and nothing counted the old stores as holding it.

## Fix

While a split is under way, every store that its parent has had stays in the placement as leaving. The child inherits that. Forbidding the
move would have been simpler, but a split can wait long for a migration, and a dead store must be replaced meanwhile.
A split also no longer begins on full disks. The cost is that a drain of such a store ends only after the split.

## Test

`a_child_is_placed_on_every_store_that_its_parent_has_had_since_the_split_began` in `crates/log/src/map/splits.rs`, and the script
`drain_leaves_half_a_split_behind.py`. That held with the first change alone, before log nodes reported their room.
