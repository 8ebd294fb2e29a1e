# Another server's first message in a room passed two fences on each worker

Found by model-run plays of lived-in Tern, in turn with 0.5.0.

## How it showed

In a minute of the calm peak, the p99 of the slowest group of rooms was 151 to 227 ms, against 114 to 119 in 0.5.0. In three minutes, nearly the same build had 79 and 80.
The slowest groups are the forked rooms. They get about a hundred messages a minute, so their p99 is nearly their slowest message.

## Cause

A transaction skips the fence only if its worker knows the room's version, and a worker learnt that only by committing an event there. Until then it passed one fence for the server, and another to read the version. Each costs a beat, and 0.6.0 made the beat longer.

We traced the first 15 s of one play at half the peak, on a busy machine. Twelve of 67 transactions went that way, and took a median of 70 ms against 29. Of the difference, 18 ms were the first fence and 27 the second with its read.
A forked room's writes are played in turn, so a message also waits for such a transaction before it. Longer plays hide all this, as workers come to know the rooms.

## Fix

The first try reads the version at the worker's own place in the feed, with no fence. The store compares it with the room's when it decides the write, so a wrong one only sends the transaction the whole way.

**The p99 is not back at 115 ms.** In [three quiet runs](../../full-size-again.md#a-restart-on-one-machine) it was 143 to 258, beside 205 to 249 for 0.6.0. A server's first request to a worker still passes a fence, to read its keys.

## Cost

A transaction for a room that we do not know makes one more read.

## Test

`the_first_message_that_a_worker_gets_for_a_room_passes_no_fence_either` in `crates/halyard/tests/operations/federating.rs`.
