# Bridges, reports, the lists of servers and some requests needed an unrelated partition

Found by the model-run tests of overload and of containment. Each waited or got 503 while a partition was down that held none of its rooms or accounts.

| What | Cause | Fix |
|---|---|---|
| Sending to a bridge | Each transaction is stored first, on the partition of the bridge's number | That row now points to the bridge's own account, which stores the later ones. From format 6 |
| A report | One partition keeps them all | While that is down, the reporter's account keeps it in a job. From format 6 |
| All federation of a restarted worker | It must read the lists of allowed and denied servers | It borrows another worker's copy, which that checks behind the fence. If no worker has one, it still refuses everyone |
| Transactions from one server, after a restart | Its keys are archived on the partition of its name | The worker asks the server, and archives the answer later. It rejects nothing for lack of a key meanwhile |
| A restricted join | It looked in every allowed room | The first that has the user suffices |
| An upgrade, `rooms purge` | A room's aliases may be on any partition | Each partition goes apart, and a job does the rest |
| `redact` | It asked every partition for the user's rooms, and for its progress | It asks a worker's rosters, and stops once it has heard of all its rooms |
| A to-device message to many | Recipients that were down took all 256 places, and the first error ended the rest | Each partition has its share |

The model-run test of these fixes found two faults. A report that was left with its account was dropped if it then met the daily limit. It is now counted only where
it is left (`report_is_dropped_after_an_outage.py`). The other was [an alias that stayed on a replaced room](an-alias-stayed-on-a-replaced-room.md).

## Test
`bridge_waits_for_a_foreign_partition.py`, `report_needs_a_foreign_partition.py`, `restarted_worker_stops_federating.py` and `healthy_rooms_wait_for_foreign_partitions.py` in `tests/known_issues`.
