# One message for a dead partition stops all that its server sends

Found by the model-run tests of peers and of overload. Only a part is fixed.

## How it showed
A remote user wrote once in a room whose partition had no majority. Her later messages for a healthy room and a healthy device did not come.
A change of keys did the same if her own id hashed to that partition.

## Cause
One part's failure gives the whole transaction 503, and a server sends nothing else until that is taken. A room's inbox is on the room's own partition.

## Fix
A change of keys needs only some partition for its job. From format 6 it takes another while its user's is down. It still waits for that user's rooms.

## What was tried, and undone
Commits 5e41adba and 4ba141f6 stored what was meant for a dead partition on another, in a *spool*, and answered 200. The script held, and 99 transactions
arrived in order through a crash of all workers. But:

- The fault check's `in_drill_3` reported Fresh, Ordered, Monotonic and Private broken, after transactions that got 200 while their room was down. A sync that began after such a 200 lacked the event.
  We read that from its report, and did not bisect. Any spool has this gap, since workers answer syncs without the dead partition.
- A spool whose own partition had no copy up stopped its server, or else later to-device messages would pass it.
- What a server had in the spool was dropped if it was denied meanwhile.

For a transaction that mixes rooms, Contained and Fresh therefore conflict, unless the syncs of those whom a spool concerns wait for it. That was not built.

## Test
`tests/known_issues/fixed/remote_key_change_stops_its_server.py` holds. `tests/known_issues/containment/dead_partition_stops_a_peers_other_rooms.py` shows what is open.
