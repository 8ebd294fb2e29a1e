# A retried `createRoom` waited for the partition that its first try drew

Found by the model-run test of the latest fixes. It was a regression of [barring the first try's room](repeated-create-room.md).

## How it showed

Two of six stores died. Seven of twelve healthy users then got 503 for every retry, while a request with another name was served.

## Cause

The retry wrote to the first room's partition, to learn whether that room exists and to bar it otherwise.

## Fix

After 2 s, a retry passes over a room whose partition is down, and makes another. If the first was made, the user has two once that partition is back. Only that partition's majority can
rule out a late commit, and we put containment first. A request with an alias still waits, since the first room may hold it.

## Undone

That traded a wait for a wrong answer. The retry needs that partition's word, so it gets 503 again, for five minutes at most. A request for any other room is served.

## Test

`retry_in_an_outage_creates_two_rooms.py`.
