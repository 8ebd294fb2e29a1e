# A dead partition or a broken link held up everyone's presence

Found by the model-run tests of presence, of the clients' record and of limits.

## How it showed

Beside a dead partition, unrelated remote users were shown 27 s late. On a node with over 125,000 users, going offline took up to 5.5 minutes.
With the link between the first two sync nodes cut, the second shared presence with nobody. A rolling restart of two sync nodes lost the table.

## Cause

Every change of state first read the user's rooms, and eight readers served all partitions. The second node had one possible parent. The first
had none, so after its restart it waited to be called, and its child shunned it for 2 s.

## Fix

A change of state needs no read. The reads that remain go in a line for each partition, and one that is down is not asked. A node that reaches no
parent, or has no table, calls the nodes after it. One that is stopping waits up to 5 s until another has its table.

## Test

`dead_partition_holds_up_everyones_presence.py`, `one_broken_link_splits_presence.py` and `rolling_restart_sends_users_offline.py` in
`tests/known_issues/fixed/presence`, and `a_room_that_cannot_be_read_holds_up_neither_other_rooms_nor_going_offline` in
`crates/sync/presence/src/tests/mod.rs`.
