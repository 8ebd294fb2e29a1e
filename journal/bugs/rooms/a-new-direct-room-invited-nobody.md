# A new direct room invited nobody

Found by the model-run test of the fixes to quotas and retries.

## How it showed

Ann hung up on a `createRoom`, and her invitee declined. Her next equal request got that room, and he was not invited again.

## Cause

[Any membership of an invitee](a-new-room-was-one-in-use.md) counted as leaving the room unused.

## Fix

Only an invite or a join does.

## Test

`new_direct_room_invites_nobody.py`.
