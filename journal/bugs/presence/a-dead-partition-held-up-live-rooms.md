# A dead partition held up the presence of live rooms

Found by the model-run test of reading.

## How it showed

While one of a user's rooms could not be read, a join in another froze that room's presence. And `GET /presence` got 503 after 33 s if the other user had any room on a dead partition.

## Cause

With its mark's position held back, a device was told only of rooms whose members were the same at both positions. `GET` read all rooms of both users.

## Fix

The device is told of each member who is in both pictures. `GET` does without the partitions that are down, and gets 503 only if it then finds no shared room.

Those who join or leave meanwhile still wait. A newcomer who was shown and then left would be in neither picture, and so stay online for good. A leaver may still be in the room that cannot be read.
That would need a position for each partition in the mark, and is a known issue.

Two more faults of one position stay open. A leaver is forgotten if the answer that passes their leave has a filter that leaves them out: holding the position back would stop it for good for a device that keeps
that filter. And a restore loses the memberships from which a device's former picture would be drawn.

## Cost

None while all partitions are up.

## Test

`fixed/presence/asking_needs_the_others_dead_partition.py`, and `a_room_that_cannot_be_read_holds_up_nobody_who_stays_in_another_that_changes` in `crates/sync/presence/src/tests/mod.rs`.
