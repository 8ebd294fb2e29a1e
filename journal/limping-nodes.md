# Limping nodes

A node that is paused for 250 ms of every 275 answers just often enough to keep its leaderships. If it lost one, it was handed
back, because the map prefers it.

| Option | Verdict |
|---|---|
| The map's keeper judges nodes by their heartbeats | On paper. They pass through relays, whose delays would be blamed on the node, and the keeper may be the one that limps |
| Followers time their leader's messages | On paper. A limping follower would accuse a healthy leader |
| **Each node times its own ticks, and a leader compares** | Chosen. The figure travels in the reports that a handover asks for anyway. It does not see a slow disk or link |

The figure is a median, so that one stall moves nothing, and the worst of the last hundred ticks, so that a node must stay
well. Giving way takes a factor of four, and handing back takes equality, so the lead comes to rest.

200 messages a second on a default cluster, one run each, on a shared machine:

| Deliveries, ms | 0.1.0, throughout | Now, the first 6 s | 6 to 11 s | Afterwards |
|---|---|---|---|---|
| A store limps: mean, and slowest | 211 to 239, and 3,262 | 22 and 269 | 8 and 29 | 9 and 67 |
| The log's leader limps | 892 to 1,023, and 2,477 | 62 and 514 | 14 and 253 | 8 and 44 |

The runs of 0.1.0 met a load average of 85, and the others one of 30.

## When all limp alike

We paused all three stores together for 150 ms of every 175, and expected no change of leader. There were many, and 0.1.0
had them too: 48 new leaderships against our 25, side by side. They began as elections, since a follower took its own
pause for its leader's silence. A limping follower now waits three of its own ticks first. In a debug build that took the
new terms from 59 to 37. It is fewer, and not none.

## 163 partitions at once

In [the run on 1,000 machines](climbing-to-tern.md) that many changed leader within 4 s. We have no logs of it, and found one
cause that fits by reading. Raft awaited each purge of its log, sending no heartbeats meanwhile, and a purge first
flushed the rows unless they were known to be flushed. After a start nothing is known to be. So a long log's first purge ran a
flush inside Raft, 500 entries after the start, which comes at about the same time for all partitions. The flush now comes
first, outside Raft. We did not reproduce the event.

## Age

Eight minutes at 500 messages a second showed no trend in latency beyond the machine's noise. The stores reached 400 MiB in three minutes,
and gained 25 to 50 more in the next five. The log's nodes grew from 30 to 125 MiB, more slowly towards the end. Each
structure that we read in this layer has a cap, and the log's tail takes many minutes to reach its own. So a run of
half an hour may only be watching caps fill, but we did not show that.
