# A room that a restore had lost was taken to exist

Found by the model-run tests of the operator's tools and of everyday use.

## How it showed

A user whose first notice came after the restored point never got a notice again, and `halyard admin notice` exited with 0. A room that was imported again
after a restore lacked its alias.

## Cause

Both rooms have ids that follow from their inputs, and both asked whether the room existed by asking for a user's standing in it. A restore
[makes up a standing](a-nearer-restore-threw-members-out.md) in each lost room, so that sync can tell devices to drop it.

## Fix

Such a standing has a name, `MemberRoom::is_withdrawn`, and the query for one user's standing in one room never gives it. Nor does the list of a user's rooms
that exports and takedowns use. So the fifteen or so callers need not know of it. Only sync's load of a user still sees it.

A first sync that asks for left rooms no longer lists a withdrawn one, since its device holds nothing to drop.

## Test

`lost_room_is_taken_to_exist.py`, and the random test of restores, which checks each standing after each restore.
