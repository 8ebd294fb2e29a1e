# Forcing founded a lost parent empty, although its child had the rows

Found by reading the fix of [the same fault for children](forcing-emptied-half-a-partition.md).

## Cause

The plan asked only whether a parent could fork its child again. A fork cannot make a parent, since a root never leaves the map and its blank replicas are open.
The child then saw a parent that agreed with the log, and shed the last copy of its rows.

## Fix

Any store that has yet to shed the lost half links its files into a seed, changes that seed's side of the split, and founds the group from it, as after a restore.
It need not be where the map has the partition: the members then move as usual. Only a node with the seed is forced, since any other would found the group empty if it
missed one answer. Of several children, the latest gives the rows.

This replaces the second fork, which needed format 6. So it holds for either half before `finalize` too, if an upgraded store has the rows. The stores are asked about
their disks and not through a leader, so the plan knows all this before the seal.

## Cost

The lost half's stores are each sent a snapshot under the seal. If a majority takes over two minutes for that, forcing [goes on without the partition](no-partition-keeps-the-log-sealed.md), and is run again later.
A parent whose copies are old, and not empty, keeps its own rows, although the child's may be newer.

## Tests

`a_lost_parent_is_founded_from_the_rows_that_its_child_has_not_shed` and the test after it, in `crates/halyard/tests/operations/splits/repairs.rs`.
