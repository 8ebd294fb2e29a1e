# Auditing partitions against the log

## Problem

Recovery protects a group from one old disk, and nothing protected it from three. With all stores rolled back, the log
answered each new commit with "I am past that", and the outbox took this for success. With all log disks empty, a new log
was founded at position 0, every read was as of no commit, and valid access tokens got 401.

## Options

None of the rejected ones was built; they were judged by reasoning.

| Option | Why not |
|---|---|
| The outbox checks each reply | A deposed leader sees the same reply. And by then new commits are replicated: once they have made up the count, the evidence is gone |
| Seal the log on any disagreement | A seal is durable. Starting once without the volumes mounted would cost every client a reset, though nothing was lost |
| The log passes no fence until every partition has vouched for it | One partition that is down would stop the whole cluster after each failover |
| Replicas check only when they start | Stores that keep running under a replaced log would answer 401 |
| A timer on each store | Wrong answers until it fires |
| **Check before leading, and before the first answer in each era** | Chosen |

## Choice

Two inequalities hold in any unbroken history: recorded ≤ ordered ≤ replicated. Each is safe to test if the smaller side
is read first. The second needs a read barrier, so only a leader can fail it, and only when it seems behind.

A horizon now carries its era. A replica keeps the frontier that it last agreed with, so a read costs one comparison. After a
failover of the log it costs one `GetFrontier`, shared by the node's replicas. A partition's new leader makes one too.
Neither cost was measured by itself.

The audit alone does not cover an empty log. A partition with one commit has recorded no position, so it agrees with a log
at 0, and that commit may be a registration. A new log would also move replicas to its own first map. So the log asks the
stores before it begins. Forcing then founds it sealed, and the existing renewal rebuilds it from the partitions with
nothing lost.

## Smaller findings

- `lsm-tree` 3.1.10 did not sync the directory of a new blob file. Syncing it ourselves after a flush would have been too
  late, since the tree names the file first, and `fjall` flushes on threads of its own. 3.1.14 has the sync in the right
  place. The test watches the order with inotify.
- A cluster whose addresses all changed had them only in its map, which only a working log can change. Preferring the
  configuration would break a node whose file is older than the map. A log node now asks for the peer's name at the map's
  address, and then at the configured one.
