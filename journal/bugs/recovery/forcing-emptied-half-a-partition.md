# Forcing deleted half a partition from disks that held it

Found by the model-run test of recovery.

## How it showed

Two partitions were split, one after the other. The stores of the first went back to before its split, and recovery was forced. The status
was in order, and 7 of 24 users had lost an account or a room that the old disks held.

## Cause

Ids have no holes, so the lost child stayed in the map beneath the one that survived. Forcing founded it empty. The parent then noted the
split without making a child, and shed that half 20 s later.

## Fix

Forcing splits the parent again, under the seal. It first cuts the map back to before the lost child, so a child is still made only while
the map lacks it. Blank copies then delete themselves, and later children close until they are listed again. A child is founded empty only if
its parent has shed its rows. As a second guard, neither half sheds until the other has a leader that agrees with the log.

Our first fix stopped at parents that lack the split. A script that takes random stores back to random copies then lost 7 of 16 users: the child
had moved to stores that went back, while the parent still had its frozen rows. Such a half is now [founded from those rows](forcing-founded-a-parent-empty.md).

| Weighed on paper | Why not |
|---|---|
| Let the map have holes | A new format, so no help before the finalize, and every list by partition would change |
| Found the child from a seed of the parent's rows | Two full copies over the network under the seal, and the child's stores may not hold the parent |

Nothing else is stored in a new form, so the rest holds before the finalize. Four calls are new, and the command refuses before it seals if a split
must be made again while a store runs 0.4.0. Each half asks for one audit before it sheds. Rows that 0.4.0 has shed cannot be brought back by the cluster.

## Test

`lost_children_are_made_again_although_forcing_dies_after_each_step` in `crates/halyard/tests/operations/splits/repairs.rs`. The tests of
`crates/halyard/src/admin/reshaping.rs` take the log and each partition back to every moment of every history of three splits.
