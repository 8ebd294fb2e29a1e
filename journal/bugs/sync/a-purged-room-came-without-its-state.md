# After a purge, a room came into a sliding range without its state

Found by [the independent check](../../an-independent-check.md), in its first play with ranges that hold only some of a user's rooms.

## How it showed
A device returned with an old `pos`. A room that it had never been sent came without `initial`, and with no state. Its history had been purged meanwhile.

## Cause
`pos` says that every room which was active since a cutoff has been sent, and the store says when a room was last active. Below the floor the store
no longer knows, and gave the latest position that was possible. So every such room seemed to have been sent.

## Fix
It gives the earliest, which is the last change of state. At worst a room is sent whole again.

That alone made a second bug. A worker that remembered the true position disagreed with one that asked the store. One had the client replace the room,
and the other then took a list's state to be there still. So a worker now trusts what it remembers only while the room has not changed.

## Test
`a_room_that_was_out_of_range_before_a_purge_comes_with_its_state` and `workers_agree_on_what_a_list_held_before_a_purge` in `crates/halyard/tests/operations/purging.rs`.
