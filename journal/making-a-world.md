# Making a world

**Problem.** On 120 one-core machines with 24 stores, Tern's world took 690 s: 153 for accounts, 62 for rooms and 475 for joins. Each
replay took 200 s more. The stores were 80 to 95% busy throughout, and the workers 20%. The goal was two minutes.

**Result.** 264 s with 30 stores, and a replay without remote members in 98 s. One run each. The goal is not met.

## Where it went

The stores spent about 1.5 ms on an account, 4.6 on a room and 4.5 on a member, and most of that was calls. An account was one.
A member was two: the worker read the profile, and the room's store read it again after the join, in case it had changed meanwhile.

| Option | Verdict |
|---|---|
| Many accounts in one commit | On paper. A commit has one owner, whose turn is what keeps two requests from taking one name |
| **Many commands in one call to each partition, each a commit of its own** | Built, for accounts and rooms. They must be harmless to repeat, so no reply is kept |
| **A room and its members in one commit, from `POST /rooms`** | Built. Profiles are read in one call to each partition |
| No second read for imports | On paper. A user who is deactivated meanwhile would stay in the room for ever |
| **Stores gather that read over many rooms** | Built. A fixed pause would starve one busy room, whose checks run in turn, so the pause grows with the rooms in the last round |
| **Forked rooms' local members are imported too, and one server of 35 shakes hands in a large room** | Built. That step fell from 100 s to 19 s at full size |

| Stores' seconds of CPU at a twentieth of Tern, on a busy machine, one run each | Accounts | Rooms and joins | Forked rooms |
|---|---|---|---|
| Before | 13 | 103 | 7 |
| After | 9 | 52 | 4 |

The changes within a column were not measured apart. What is left has a flat profile: rows, flushes and compaction on three replicas.

## The hall

At full size its 200,000 members were the last 85 s, on one store. More machines do not shorten that, and nor would starting it
sooner, since its store is busy all along. Deciding is a quarter of the three replicas' work.

| Members to a commit, 19,200 into one room, on a busy machine | 16 | 50 | 80 | 150 | 1,000 |
|---|---|---|---|---|---|
| µs of the leader's CPU for each | 162 | 232, 257 | 183 | 216, 241 | 225 |
| Joins/s | 2,500 | 2,300, 2,100 | 3,000 | 1,700, 1,800 | 1,000 |

We guessed that 150 fit in a Raft entry, and the full-size run used that. They took about three, and a commit in pieces holds its
room's turn. The simulator now sends 80. With 16, each member would again cost about a call on a large cluster.

## Keeping the forked rooms

The 70,000 remote joins of the largest forked room go in turn, which took 25 s on loopback in each replay. The remote servers' keys
and graphs are now saved with the world, and those joins run beside the hall's. Restoring them takes 2 s there. Overlapping them with the initial syncs was
the other option, on paper: both need the same three stores.

## Second rooms

`createRoom` has no transaction id, so the simulator's repeats made rooms that it did not know, and the judge rightly called them a
breach of Private. An imported room's id follows from its entry, so a repeat finds the first. The judge is unchanged. Without the admin
API the simulator still leaves such rooms afterwards, which misses an attempt that lands later still.

## Who talks to a worker

Small machines pay for each peer that they answer at a moment. A real worker has a load balancer or two, and ours had 60 simulators.

| Option | Verdict |
|---|---|
| Pick each account's name so that its shard falls in its slice's range | On paper. A room's members are neighbours in one slice, so they would share a worker, and most of the fan-out would vanish |
| Deal accounts to slices by shard | On paper. Fresh and Prompt would be judged on a sixtieth of the writes, and most receipts would have no event to point at |
| **Move only the polls of devices that are not audited** | Built. The slice imports those accounts and their rooms again, which gives it their tokens and ids |
| **Pass the rest through the slice that has the shard** | Built, as a TCP forwarder. It was about 430 lone exchanges a second at each worker |

Both are off outside `fleet`. We did not measure either by itself.

## Giving up

Past saturation the simulators repeated refused writes 125,000 times a second, and never ended. Typing, receipts and markers are now
dropped at the first 429, and the rest back off. A message cannot be dropped, because every slice counts on its number.

The closing comparison cost the simulators 1.5 ms a device on real machines, and 0.1 on loopback. Each device reconnects then, and we
suspect the search for a free port among those just closed, which loopback reuses. Polls now end with a reset. That is not confirmed.

## On hundreds of machines

With 60 stores and 140 slices, the world took 443 s and the first syncs 110. We first blamed the forked rooms, since they were ready late. The machines' samples show three other causes.

| Part | Seen | Cause | Change |
|---|---|---|---|
| Accounts, 80 s | The stores were 35% busy for half of it | The log's leader was full without beats, and an import of 500 made a call for every eight accounts | From 64 workers on, an import has 1,000 |
| Rooms, 200 s | One trio of stores was full, and the mean store 35 to 50% busy. Each of the three answered 150 queries a second after 8 s, and 250 to 400 more were withdrawn | Some 420 imports were under way, and each reads from nearly every partition. So all waited at the slowest, whose callers hedged and gave up | At most 64 slices import, with about three requests each |
| The hall, 106 s if alone | 1,880 joins a second, with 63 calls from its store and 43 to others for each commit of 80 | Its members lie on all partitions | They join in the order of their partitions |
| The forked rooms | All 203 were opened before the first got a remote member | | Each is made from start to end, 64 at a time |
| First syncs | The hall's trio was full, mostly with packets. It answered 2,100 reads of a member a second, and refused 1,800 reads | 3,360 were under way, and all came to wait there | At most 2,048. With 432 slices it would have been 10,368 |

**We do not know why that trio did so little.** Its processes used three times the CPU of other stores. A tenth of Tern on one machine, with a trio that shared one core with three busy loops, was made in 32 s and did not collapse.
We suspect the path for queries that have waited for a disk, which starts only six for each round of a busy node's loop. The change avoids the load, and does not mend that.

The room of 80,000 members has no cost that grows with it, as far as a flat profile shows. Alone it takes 30 s on one machine, which is 0.4 ms for a remote join.

**The next run on machines made the world in 187 s:** 25 for accounts, 153 for rooms, of which the last 36 had only a few stores busy, and 8 to find them. No trio collapsed, and the mean store was about 70% busy. That is one run, with 90 stores and
not 60, and with beats for the log. The changes were not timed apart. First syncs took 58 s there, in a build that also sends reads in batches.
