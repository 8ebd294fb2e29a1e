# A child never got a leader, with two whole disks of three

Found by the model-run test of recovery.

## How it showed

One store missed a split, and a second died for good. The first came back, and the parent went on. The child had no leader, and forcing was refused.

## Cause

A fork gives the child its parent's members, by replica id. The store that came back was sent a snapshot of the parent, which took it past
the fork. It opened the child under a new random id, so the child had one voter of three and a stranger.

## Fix

A child with no past on a node takes the id of its nearest ancestor there, as the fork would have given it. It is then a member on an old
disk, which recovery already deals with. That also mends a blank copy which 0.4.0 made. A node to which the child is being moved, or whose
copy was just outvoted, still gets a new id. Forcing counts a store that has only the ancestor in the same way, and has it open the child.

At first the child still needed `force-recovery`, because a replica with no entries asked for no grant. A grant rests only on the most recent Raft log holding the log's
last commit, whatever the asker has forgotten. So a blank *voter* now asks too, and the replica that it would copy shows whether the log speaks for them.
Recovery's model has such disks in four searches.

## Test

`the_last_copy_of_a_child_goes_on_with_a_store_from_before_the_split` in `crates/halyard/tests/operations/splits/repairs.rs`,
`a_child_goes_on_unforced_with_a_store_that_missed_the_split_while_another_is_dead` beside it, and the script
`child_never_regains_its_majority.py`.
