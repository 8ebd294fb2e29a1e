# A new room was one in use

Found by the model-run test of the fixes to writes and sync.

## How it showed

Ann's `createRoom` got no answer, but her sync showed the room, and she invited Bob. Her next private room, asked for in the same words, was that one.

## Cause

[A retry](repeated-create-room.md) was given any such room that its user was still in.

## Fix

It gets the room only if nothing has happened there but the memberships of those whom the request invites.

## Test

`new_room_is_one_in_use.py`.
