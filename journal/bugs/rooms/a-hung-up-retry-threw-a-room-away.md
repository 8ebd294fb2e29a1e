# A retry that had hung up threw the first room away

Found by the independent test of the last fixes.

## How it showed

`createRoom` was tried three times, and only the last was answered, on a healthy cluster. There were two rooms. This came with the fix that lets a retry pass over a dead
partition.

## Cause

By reading: the second try ran on after its client had gone, and took the note of the first room.

## Fix

A try whose client has gone takes no note.

## Test

`fixed/rooms/hung_up_retry_throws_the_first_room_away.py`, seen to fail before.
