# After two hang-ups, a retried `createRoom` made a second room

Found by the model-run test of the latest fixes. [Barring the first try's room](repeated-create-room.md) had made it common.

## How it showed

A room's stores were paused for a second. Of 49 users who hung up twice meanwhile, 15 got two rooms. With an alias the third try got `M_ROOM_IN_USE`.

## Cause

By reading: the second and third try found the same note. The second took it although its client had gone, and the third then made a room.

## Fix

A try whose client has gone takes no note. One that loses a note to another waits for that one, and looks again.

## Test

`tests/known_issues/fixed/rooms/second_hang_up_creates_two_rooms.py`.
