# One message for a dead partition stopped all that its server sent

Found by the model-run tests of peers and of overload.

## How it showed
A remote user wrote once in a room whose partition had no majority. Her later messages for a healthy room and a healthy device did not come.
A change of keys did the same if her own id hashed to that partition.

## Cause
One part's failure gave the whole transaction 503, and a server sends nothing else until that is taken. A room's inbox is on the room's own partition.

## Fix
What is for a partition that is down goes to the *spool*, on another partition, before the transaction gets 200. Later items for that room or user
go behind it, so to-device messages keep their order. A worker takes them in when the partition is back.

To keep that order, every worker must know what is spooled. A read for each transaction would cost too much, and a list on every partition would
have to be read from all. So sixteen fixed owners keep the spools, and a worker holds each one's list of servers until the log names it.

A change of keys needs only some partition for its job, so it takes another. It no longer waits for rooms that are down.

## Cost
Format 6, so nothing is spooled before the finalize. A transaction with to-device messages passes one more fence. Typing is not spooled.
If the keeper is down too when the addressee returns, that server gets 503 for it. A worker that has never read that keeper delivers ahead of the spool instead.

## Test
`spool_keeps_all_in_order.py`, `dead_partition_stops_a_peers_other_rooms.py` and `remote_key_change_stops_its_server.py` in `tests/known_issues/fixed`.
`new_keys_are_taken_in_their_rooms_outage_and_announced_after_it` replaces a test that demanded the 503.
