# Each new leader of the log began the wait for a dead sync node again

Found by the model-run review of the design, and shown by the model-run tests of storage and of limits.

## How it showed

While the log's leader was restarted every 40 s, 2,720 shards of a dead sync node still had no standby after 130 s.

## Cause

The dealer counted its minute from the start of its own reign. The wait for a dead store was counted on every log node, but a restart lost it too, and it also needed 15 s under one leader.
Each worker's rest was forgotten in the same way.

## Fix

The dealer uses the count that every log node keeps from the map. Each second the leader *briefs* its followers with those counts, and with the rests and limits of the workers that were lately slow,
so a node that has restarted goes on from there. A new leader waits only 3 s for a node that is overdue.

| Option | Verdict |
|---|---|
| A time of death in the map | A jump of one clock would rebuild a store, or never |
| A count in the map | Every node would take a new map every few seconds for as long as one is down, and rests would not fit |
| **A briefing** | Built. It needs format 8, and is lost only if all log nodes restart together |

## Cost

A small call to each follower every second, while a node is down or a worker has lately been slow.

## Test

`tests/known_issues/fixed/healing/log_restarts_keep_a_dead_sync_nodes_places.py`.
`a_dead_workers_places_are_filled_after_a_minute_however_often_the_leader_changes` in `crates/log/src/map/dealer/tests.rs`, and
`the_wait_ends_although_every_node_of_the_log_restarts_within_it` in `crates/log/src/map/absence.rs`.
