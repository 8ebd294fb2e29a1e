# A queue for each bridge

**Problem.** A bridge must get each event of its rooms once and in order, under the same transaction id after any failure, and must hear of
memberships that resolution changes. It may be down for days. A poll or a message was to read no store for it.

The options were weighed on paper, and only the chosen ones were built.

## Where its events wait

| Option | Verdict |
|---|---|
| Only a cursor into the commits' bodies | The first guess. But a partition keeps 524,288 bodies and none from before a split, so a bridge that is down would lose events |
| A cursor into each room's history, as for push | A worker that takes over must find the rooms of 100,000 users by a pattern, and order across rooms needs a read of each |
| Copies of the events, as for other homeservers | Redaction, erasure and retention would each have to find the copy |
| **A row that names the event, written in its commit** | Chosen. About 120 bytes by its layout, and the room knows its followers from the deltas that it has just made |

## How a transaction stays the same

| Option | Verdict |
|---|---|
| Store the cursor every few seconds | The next worker cuts the stream elsewhere, and the bridge gets events again under new ids |
| Store cuts ahead, and replay several | Some bridges remember only the last id |
| Read, store the range, send | An event waits for the transaction under way, and then for a whole write |
| **End the range at the commit that stores it** | Chosen. What is committed during that write is in it. A size limit stays repeatable, since each row holds its size |

A retry leaves out what has been redacted since. The spec wants it unaltered, but that would need a copy of the text.

## How nodes get the registrations

Files on each node can differ, and the stores need them too. The cluster's map is shown to operators, and they hold secrets. So one partition
owns them, and each other has a copy, which a split or a backup carries. Workers drop theirs on the same records that end passes.

A commit names its bridges among its record's hints, so the record's format stays. The price is that a busy bridge keeps one of a worker's
65,536 buckets of passes from being filled.

## Measured

`sim time bridge`, with eight nodes and the simulator on four cores of a machine whose load was 47 on 32 cores. The goal, 20,000 events a second at a p99
of 100 ms, does not fit there and has not been run.

| Users | Events/s | Acknowledged: p50, p99, ms | At the bridge: p50, p99, ms | Catching up, events/s |
|---|---|---|---|---|
| 10,000 | 2,000 | 39, 92 | 61, 160 | 56,000 |
| The same, partly under `perf` | 2,000 | 42, 94 | 67, 145 | 47,000 |
| 25,000, which overloads those cores | 5,000 | 87, 1,200 | 151, 1,338 | 64,000 |

One courier so carries over twice the goal. It adds about one write's time to an event, which was 26 ms there. Of the stores' CPU, queueing took 1.9% and
reading the queues 1.7%. The courier makes one read for each transaction and partition with news, which was at most 500 a second.

What is left to gain: a bridge's messages pass the fence, where a device's skip it.
