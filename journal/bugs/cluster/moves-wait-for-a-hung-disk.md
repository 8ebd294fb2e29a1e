# A new store with a hung disk stopped every rebuild, and its own drain

Found by the model-run test of storage.

## How it showed

A sixth store joined, and its disk hung. When another died, 9 of 16 partitions stayed at two copies, although four healthy stores had room.

## Cause

The keeper gave a move up only if its target was [full](moves-wait-for-a-full-disk.md), or down. The hung store sent heartbeats, so it was chosen again, and four moves that never ended used up the number that may run at once.

## Fix

A group's leader watches each newcomer. If that has taken no entry and no piece of a snapshot for 20 s, and is not waiting for its turn, the leader tells the log. A large group gets a further second for each 50 MiB,
since the newcomer checks its files at the end. The move then gets another target, or waits without counting against the others. No replica goes to that node for two minutes.

We first meant to have a hung disk report itself as full. That would have missed a store which the others cannot reach. A leader that can copy to nobody must not rule out every store,
so other groups avoid only the first node that a group has named.

## Cost

The report needs format 8. A store that stays hung is tried again every two minutes, and holds some of the places for moves for 20 s.
A replica that had reached it before the hang stays there until the operator drains or stops that store. That is still open, and `tests/known_issues/healing/replicas_stay_on_a_hung_disk.py` shows it.

## Test

`tests/known_issues/fixed/healing/store_with_a_hung_disk_stops_every_rebuild.py`.
`a_node_that_takes_nothing_holds_up_no_rebuild` in `crates/log/src/map/placement/tests.rs`.
