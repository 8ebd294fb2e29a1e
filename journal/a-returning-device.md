# What a returning device costs

**Problem.** A device in 50 quiet rooms cost a cold store 3 to 6.5 ms, and the goal was 1. With 30 rooms each, a dead worker's devices waited 4 s.

Profiles of a takeover, a restart and a crowd of initial syncs all showed the same: point reads in the tree, and little for calls. A quiet room took one
for its totals and two for positions. Its unread counts took two more, or by the code some twenty once a thread was unread.

| Option | Verdict |
|---|---|
| A map in memory from room to last commit, and marks keyed by user | On paper. A cold store must fill the map by reading every room, marks need a migration, and unread threads cost what they did |
| No read of a room that the worker knows to be untouched since the token | On paper. It would know neither totals nor last changes, so a second device with an older token would read every room |
| Count on demand only | On paper. A message in a room of 200,000 would wait for as many counts |
| **Count the rooms that changed since the token, and those over 300 members (since [100](waiting-out-a-crowd.md)). The rest later, or on demand** | Built. One point read a room is left |
| Also count those that changed in the last 30 s | Built and taken out, untimed. They are the dearest, and the device waits for them |
| **Each replica remembers 8,192 runs of positions** | Built. It will do less for memberships that are spread over years |
| **A bucket of touched rooms names its newest room** | Built. By arithmetic, a load of one second at the peak took 7% of quiet rooms for changed, and now takes 1% |
| One query for a room's timeline, state, heroes and receipts | Not built, since it saves no point read. An initial sync still costs the stores 27 ms or more |

One run each, on a busy machine. The changes were not measured apart.

| | Before | After |
|---|---|---|
| A one-core store's CPU for each of 4,000 devices in 50 rooms of ten, with its files out of the kernel's cache | 3.0 ms | 1.0 to 1.25 ms, by two clocks |
| Lived in at 0.006, one of two workers dies: all poll again | 4.0 s | 2.3 s |
| The same, everything restarts | 9.8 s | 8.3 s |

The counts are put off, and saved only for a device that leaves within ten seconds. Meanwhile a room's first news costs each member a read, and its typing needs the partition.

## Push

A push made 6.7 reads, and now makes 2.7. Timeline, totals and state became one query. The pusher and the event were read again before each call, to heed a
deletion or a redaction. Now the task passes the fence, and reads only if a record has named the account or the room. So setting a pusher now names its user.
A pusher that is taken over passes over the rooms that have not changed since its cursor.

## A memo that forgets sooner

Dropping light reads after 2 s, instead of 30, left a worker with 243 MiB after 1,800 initial syncs, instead of 611. But two workers' devices share their
rooms, and the stores' CPU for those syncs rose from 26 s to 47. We took it back.

## A sixth of Tern, lived in

One run on 32 cores, laid out as for `tern.toml`: 5 for stores and 12 for 24 workers. It had 60 s of history, and still counted the rooms of the last 30 s.

| Phase | p50, p99, ms | Stores' cores | Workers' cores |
|---|---|---|---|
| The first 90 s after all devices had returned | 48, 557 | 4.4 | 5.3 |
| The next 40 s | 67, 199 | 4.7 | 5.5 |
| From 220 s, while a relay dies | 34, 83 | 3.7 | 5.5 |
| Three workers die, and 25 s later everything restarts | **It failed**: a device had no answer for 180 s | 4.9 | 3 to 4.8 |

That is twice the CPU of `tern.toml`, where the goal is 1.5 times. We had expected the workers to run out, and the stores did. A batch of loads took a second there.

- The background read counted busy rooms again, and did not slow down. It now counts only what the load left out, and rests eight times as long as it reads.
- Each partition held about 1 GiB, at which it is split and rewritten. We did not check whether any was.
- A badge was counted twice, the second time for missed calls and never by subtraction. It now takes one pass.
- The most frequent query was federation's `ReadQueue`, at 1,470 a second.

We found no loop that repeats work, only too little spare CPU: 1.3 cores for 100,000 loads of over a millisecond each. Waiting does add work, since more rooms change meanwhile.
A smaller play, of 8,400 devices on one store, showed where a store's time goes:

| Share of samples, % | Deciding | Users' rooms | Accounts | Badges | Push's reads | Federation's queue |
|---|---|---|---|---|---|---|
| Steady, while quiet rooms are counted | 20 | 5 | | 5 | 5 | 3 |
| After a restart | 6 | 25 | 22 | | | |

A third of an account's load was the scan for its newest to-device message. That is now spared if the device has acknowledged the account's last one.

Initial syncs took 2,700 s of the stores' CPU, which would have been nine minutes before each play. An aged world now keeps its devices' tokens, and a play starts in 34 s.

## The same, with nine cores for the stores

One run after those changes, with 9 stores, and 18 workers on 9 cores. No partition was split. Layout and code both changed, so neither's gain is known.

| Phase | p50, p99, ms | Slowest delivery, s | Cores in all |
|---|---|---|---|
| From 60 to 100 s | 28, 59 | 0.12 | 9.5: stores 4.0, workers 5.2 |
| The log's leader, a store or a relay dies | 30 to 32, 62 to 344 | 0.6 | 9.5 to 10 |
| Two workers die | 46, 2,671 | 7.1 | 13 |
| Everything restarts | 11,862, 64,487 | 93 | 14.7: stores 8.3 |

The p99 is met. The CPU is still twice `tern.toml`'s, a dead worker's devices wait 6.8 s against a goal of 2, and after the restart 73 s against 60.
**Prompt broke 44 times after the restart**, which we did not trace. All other promises were kept.

Counts on demand were then the most frequent query, at 5,000 a second, and still 3,400 in the second minute of the peak. So putting them off moves much of a restart's work, and does not save it.

## On machines, calls cost more than counts

At 0.22 of the workload on nine machines, with ten rooms each, the stores answered 10,000 queries a second beside 4,600 commits. A commit came to 1,200 µs, where
`tern.toml`'s takes 500. Counts on demand were 3,700 of those queries, and federation's `ReadQueue` 2,300.

We had taken counting for dear. In a profile it was 1.2% of a store's time, and all queries' own work 11%. The cost is in the calls. And the background read
took eight users at a time over 18 partitions, so a call had a handful of rooms, and a worker would have needed ten minutes.

| Change | Queries a second, before and after |
|---|---|
| The background read gathers users until its calls have 64 rooms each | `CountUnread` and `RoomsOf`: 950, then under 120 |
| A sender's queues take turns, 8 ms apart | `ReadQueue`: 680, then 600. By arithmetic, 11,000 become 1,900 with 60 busy partitions |

That is one run each, from 45 to 70 s, at a twentieth of the workload with 18 partitions, and beside another benchmark. The stores went from 2.46 cores to 2.06, and the workers
from 2.16 to 1.89. The costs: the p99 to other servers rose from 90 to 138 ms, and that of the first 45 s, in which the counting now falls, from 78 to 121.

Two commands in three had changed threads there, also on idle machines. We take that for cold caches and reads that sleep, and did not check it.
