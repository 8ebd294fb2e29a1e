# Two ways in which the new forcing left the log sealed

Found by the model-run test of the fixes to recovery, and by a script of random rollbacks.

## How it showed

In the first, one copy of a child had moved to a fourth store, and the log and the other three went back to before the split. In the second,
the log and a child's stores went back, while the parent's stores ran on. Both came with our own fixes to forcing, and were in no release.

## Cause

The check counted the stores that have only the parent among the child's voters. But the child was then placed only where it was on a disk, so it had no majority.

In the second, by our reading, the parent's leader kept its newer map, which had the child, and so refused to split again.

## Fix

A child is placed on the voters that made its majority. And forcing raises the sealed map's version past every store's, even if its splits are right.

A later random run showed a relative of the first. A store that the child had once left, and that had not restarted since, opened it under a new id, though
the check had counted on its parent's. Now only a copy that is opened again at once gets a new id.

## Test

The script `forcing_places_a_child_on_one_store.py`, and `a_parent_that_ran_on_under_a_newer_map_makes_its_lost_child_again` in
`crates/halyard/tests/operations/splits/repairs.rs`.
