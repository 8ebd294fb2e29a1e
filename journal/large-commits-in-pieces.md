# A large commit must not stall its neighbours

A commit of 20,000 joins was 100,000 rows in history's tables alone. It must appear all at once, and other rooms on the
partition must stay under 200 ms meanwhile.

We timed four such commits into one room, while one writer kept writing to another owner on the same partition. Three
replicas and a log node ran in one process, as a release build with fsync on. The room's graph was not part of it.

| Design | Large commit | Neighbour's worst write | Load average, 32 cores |
|---|---|---|---|
| One Raft entry | On paper: everything queues behind it | | |
| Pieces kept as blobs, and unpacked by the commit (`b399063`) | 0.96 to 1.03 s | 246 to 369 ms | 16 |
| **Rows written in place under a ticket** (`808b0be`) | 0.75 to 1.14 s | 93 to 152 ms | 89 |

The machine was shared, and much busier during the second run, when a lone writer's p99 was 85 ms with no large commit
at all. So the gain is real, and its size is not known well.

## The wrong guess

We took replication to be the problem, and first cut only that into pieces. But the commit that adopted them still
wrote every row in one batch, and a node has one thread that writes for all its partitions.

## What we do now

A piece's rows go straight to their final keys. Each is stamped with a random ticket in place of a commit number, and
holds the value that it replaces. A reader that meets a ticket looks it up: if it has been adopted, the row is the new
value, written by that commit; if not, it is the old one. Adoption is one row. An attempt that dies halfway needs no
undoing, and commands know nothing of any of this.

Two kinds of change cannot go ahead: deletions, and rows whose key holds the commit's number. They still wait as blobs.
So we took the number out of history's per-member keys. A user's memberships in a room became one row, heroes are
ordered by a counter, and the timeline lists 64 ids to a row.

We set aside letting commands mark rows as harmless if orphaned. It is less code in the engine, but every table's
author would have to get it right, and it cannot cover overwrites such as current state.

## End to end, the goal is not yet shown

One run of `workloads/merge-netsplit.toml` on a local cluster, at a load average of 95, kept every promise. But messages
in other rooms had a p99 of 561 ms, and the merge took 6.2 s to reach a device, counting the fetching and checking of
its events. The simulator itself ran 31 ms late at p99. We have not separated our part of that from the machine's. One
suspect is that pieces are sent as fast as they replicate, and every partition on a node shares its disk thread.

## What it costs

- A row written this way needs a second lookup on every read, and carries the value that it replaced until it is next
  written. Reading 80,000 such members took 0.92 and 1.04 s in the busy run, against 0.68 and 0.96 s before.
- New keys from an abandoned attempt stay on disk, unseen, unless a retry writes them again.
