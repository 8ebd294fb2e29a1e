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

The child still needs `force-recovery` in this case, where its parent needs nothing. A replica with no entries asks for no grant, and the
model of grants has no blank disks with which to check such a change.

## Test

`the_last_copy_of_a_child_goes_on_with_a_store_from_before_the_split` in `crates/halyard/tests/operations/splits/repairs.rs`, and the script
`child_never_regains_its_majority.py`.
