# A worker under a crowd

**Problem.** [On 120 machines](tern-on-machines-again.md) a restart fed itself: listeners refused 1.8 million connections, and workers held 3.7 million users for 600,000 devices.
On nine larger ones, goodput fell to 5% when a zone was lost, and stayed there. And a restart of Tern lived in [broke Prompt](a-returning-device.md) 44 times.

## Loops that a worker took part in

These were read from those runs and the code. Each has a test that counts work, and none was timed by itself.

| Loop | Change | Passed over |
|---|---|---|
| A 503 was held for a second after its client had gone, so dead connections filled the listener | The hold ends at a hang-up, for syncs and frequent writes. A full listener pauses before it refuses, and still answers `/health` | |
| A check waited behind the crowd, so a busy worker's polls were cut | A thread of its own accepts, and answers checks | A second port, which every balancer would have to be told of |
| A worker that had not read its packets for 1.5 s refused every poll | It must first have run through its ready work ten times. "Nothing changed" still goes by the clock | A longer limit, which would slow a true failover |
| Loads for syncs went ahead of the rosters | A sync admits its user only once it could be answered | Holding all loads, which would hold writes too |
| Loads went on for clients that had gone | A batch leaves out users with no request | Cancelling at the hang-up, so that an impatient client would never reach the front. A bound on loads [was slower](waiting-out-a-crowd.md), and connections now bound them |
| A visit cost five minutes, and a read of the whole shard | Workers learn their dealt shards. Others' users go after about 30 s | Asking for the whole map, which the dealer takes for a sign that a balancer follows it |

## Why Prompt broke

Our first guess was that moved shards' loads queued behind the crowd's. But it broke in a play in which no shard moved. We logged every read of each slow attempt:
the late polls were up to date, and waited only for `CountUnread`, a quiet room's first count. The writes that were saved up wake many quiet rooms at once.
Those queries run on the store's async thread, which shared its core with two threads of batches and three of catch-ups.

Now those five pause while queries have waited over 100 ms, for half a second at most. Counting everything in the load would triple its cost, and an answer without counts would be wrong.

Lived in at 0.012, with three stores and busy loops on one core, which left the stores under half of it. The machine's load average was 50 to 90. The later build also has the changes above, and the one below.

| A whole restart | Before | After |
|---|---|---|
| Audited polls blocked for over 2 s | 5, 0, 0 | 0, 0 |
| For over 0.7 s, in other runs | 14, 11 | 2, 0 |
| All poll again, s | 38, 30, 28, 29, 30 | 27, 28, 26, 27 |
| Slowest write, s | 48, 36, 36, 32, 44 | 28, 24, 13, 28 |

A store that cannot keep up with those queries alone will still be late.

## What a moving device costs

When one of three workers died there, a device that waited long spent 0.13 s on its account, 1.4 to 1.7 s on its rooms, and 2 ms on all other reads. The stores' profile was flat, and mostly lookups in the tree.
A load needs about ten lookups and two scans for the account, a scan on each of the user's partitions, and at least a lookup for each room. A scan costs about sixteen lookups.
With 30 rooms on three partitions that is 120 lookups' worth before any count. The floor is one row for the account and one for each room, so 31.

The scan of sessions is now a lookup of the list of devices. All polled again after 1.9 to 2.5 s, against 2.2 to 3.0. The other scans need a summary row for each user, which every marker or join would rewrite.
