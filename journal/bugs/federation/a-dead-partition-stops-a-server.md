# One message for a dead partition stopped all that its server sent

Found by the model-run tests of peers and of overload.

## How it showed
A remote user wrote once in a room whose partition had no majority. Her later messages for a healthy room and a healthy device did not come.
A change of keys did the same, if her own id or one of her rooms was on that partition.

## Cause
One part's failure gave the whole transaction 503, and a server sends nothing else until that is taken. A room's inbox is on the room's own partition.

## Fix
From format 6, what is meant for a dead partition is stored on another, in the *spool*, and the transaction gets 202. So it does if a change of keys is left to its job.

| Answer | Verdict |
|---|---|
| 200 | Built, and undone in 888e235b. A sync that began after it lacked the event, which breaks Fresh |
| 200, while the syncs of those concerned wait | One receipt would stop every member's sync, in their healthy rooms too |
| 200, with an error for each event | Receipts, to-device messages and keys have no place for an error. Synapse only logs one, and does not send the event again |
| **202** | Chosen. By the spec only 200 acknowledges, so that keeps its meaning. Synapse and Halyard, also 0.4.0, go on after any 2xx |

The spec does not list 202. A sender that insists on 200 repeats its transaction and is held up as before. The simulator's servers do so, and the fault check judges their 200 as it did.
We read no other software's sender.

It costs a fence for each transaction with to-device messages. If a spool's own partition loses every copy too, a worker that has started since does not know of it,
so later to-device messages can pass those in it, as they can any that were not acknowledged. What a denied server left there is dropped.

## Test
`dead_partition_stops_a_peers_other_rooms.py`, `remote_key_change_stops_its_server.py` and `spool_keeps_all_in_order.py` in `tests/known_issues/fixed`.
