# A cheaper load

## The problem

After a restart of everything, a twelfth of lived-in Tern with 30 rooms for each account took about 50 s until the last device polled again, and its three stores were full throughout. The goal is 30 s.
We expected the devices' reads of what they had missed. A profile of the first 22 s showed the loads instead. A device made fewer than one other read.

| Share of the stores' samples | % |
|---|---|
| Users' rooms | 50 |
| Of those points: each room's totals; unread counts; the scan of memberships | 24; 11; 7 |
| Accounts | 13 |
| Rosters | 8 |
| Catch-ups, in their batches | 4 |

Once writes began, looking for earlier copies of rows took 10%, and the reads ahead of passes 8%. A membership cost about 34 µs, and there are 1.5 million.

## Options

| Option | Verdict |
|---|---|
| Share the catch-ups' reads further | Not built. They are 4% |
| A store keeps the totals that a load has read from its files | Built. A room has six members on average, in different batches. What is kept belongs to one set of files, and newer writes lie above it, so nothing is ever invalidated |
| All nodes send a partition's loads to one replica, so that it alone caches the rows | Built, and **taken out**. Batches grow until they take 400 ms and are hedged at 500, so 579 hedges in 16 s spread them again. By arithmetic it would also nearly triple the work of the store that has the hall's 200,000 members |
| Take back the commits after a horizon from one scan, and not with a lookup for each commit and row | Built |
| Reads ahead pass over a partition at which users wait | Built |
| Small batches wait, so that a node makes about a thousand calls a second | Built, for many machines. On paused time, 5,000 users over 216 partitions take under 12,000 calls, and none waits for 250 ms. With three partitions it does nothing |
| One load looks whether a partition is down, and not each four times a second | Built. By arithmetic that was 470,000 timers a second on a node at full size |
| Leave quiet rooms' counts for later | [Tried before](rows-by-shard-and-counts-at-once.md). The second load would meet the saved-up messages |
| Whole filters and indexes in the deep files | On paper. Searching their parts is about a sixth of the samples, but it helps only files written later, and costs memory with age |

The kept totals hold no event's text, are bounded for the process, and are gone with it. The other questions for new state do not arise, since every read gives what the files would.

## What it gained

**No gain is proved, and no change was timed by itself.** These are single runs beside builds and tests, whose load differed more than the builds do. The stores' cores at the peak, just before the restart, show that roughly.

| Build | Stores at the peak, cores | The last device polls again, s | Late polls |
|---|---|---|---|
| Before, with the hold on messages | 1.15 | 51 | 0 |
| With these changes, one replica for loads, and the hold | 1.70 | 35 | 9 |
| With admission in place of the hold, and these changes switched off | 1.17 | 48 | 0 |
| The same binary with them on, beside a whole run of the tests | 1.84 | 57 | 131 |

The late polls are not traced. Both slow peaks were in runs with the changes on. Relays and simulators were dearer in those runs too, which points to the machine, but we have not ruled out the changes.
In the second run's profile the totals fell from 47% of the time for users' rooms to 33%.

On a quiet machine, [three runs in turn with 0.6.0](full-size-again.md#a-restart-on-one-machine) then had all devices back after 19 to 20 s and not 24 to 31, with no late poll and no dearer stores at the peak.

## What stands in the way

Each of three replicas still reads most rooms once from cold blocks, and each user costs a scan of every run of files on each of their partitions. The profile is otherwise flat, inside the tree's library.
Getting near the limit of 2 s would take rows that lie together by shard, or sync nodes that keep what they knew across a restart.
