# One room's backlog for another server held up every other room's messages to it

Found by the model-run test of recorded requests.

## How it showed

With 500 messages of one room waiting for a slow server, a message in another room went out ten transactions later.

## Cause

A server's transactions were filled strictly in the order of queueing.

## Fix

When more is waiting than one transaction holds, the rooms take turns, and so do each partition's to-device messages and changes of
keys. A partition's cursor passes a row only once all before it are delivered. A partition of which nothing is in memory is read even
if the others fill the head of the backlog.

Only that head, about 1 MiB, is in memory. So a room still waits behind a larger backlog on its own partition. To find its rows
sooner, the queue would need an index and a cursor for each room and server.

## Test

`a_rooms_backlog_holds_up_neither_its_neighbour_nor_another_partition` in `crates/federation/sender/src/backlog/tests.rs`.
