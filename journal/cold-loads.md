# What a worker has to ask the store

A worker starts with nothing. Three kinds of question could be too many: a lazy client's senders, the rooms of thousands
of users after a takeover, and the state of thousands of rooms in one initial sync. The runs are single ones on a busy
machine.

## The sender of each message

A lazy client gets the member event of each sender in its timeline. A worker read it once and remembered it, which looked
free with one worker. With seventy, each reads it for itself, usually for one or two devices, and the delivery waits.
On the small machines a call costs about 110 µs on each side.

| Option | Verdict |
|---|---|
| Read and remember | The first design, and still used for anything but a lone message |
| Send a member only once to each device | On paper. It is state that a takeover loses |
| **The body brings its sender's member event** | Chosen (`294814f`) |

It is not stored twice: a replica adds it as it builds the body. That costs two point reads a commit and about 350 bytes
a fetch. In `tern.toml` at 0.029, one worker's reads of the store fell from 687 in 10 s to 10.

## A takeover

A user's rooms were one question to every partition, so a batch cost the same number of calls however small it was. We
went from four batches of 128 in flight to two of 512.

With 105 partitions on three stores, a worker of one thread was killed under 10,000 devices and restarted. Half were
polling again after 1.2 s and all after 2.6 s. The simulator was a second late, so take that as an upper bound. The stores
used about 3.4 core-seconds in the four seconds after the kill. We have no run with the old batches.

By arithmetic, 600,000 devices are then 200 core-seconds of the stores, or 6 s of 35 stores as fast as this machine. Nearly
all of the 63 million scans find nothing. That product of users and partitions is what would force an index of each
user's rooms, and we thought that at this size it did not. [With 460 workers it did](climbing-to-tern.md#974-machines-3-log-100-relays-300-stores-460-workers).

## Which partitions to ask

| Option | Verdict |
|---|---|
| Keep with each account the partitions that hold its rooms | On paper. It must be written before the membership commits, so a first join on a partition is two commits in a row, and a merge that brings back 20,000 local members waits for 20,000 accounts |
| Write that set afterwards, by a job | On paper. It lags the log, so a load could miss a room |
| **Each worker keeps a roster of every partition's members** | Chosen |

The thin record already names the partition and each local user whose membership a commit changes, and every worker reads
every record. So a worker needs only the members from before it started: one call to each partition. No write got slower,
and nothing new is stored.

A roster is a compressed bitmap of 24 bits of each user's hint. By arithmetic, the target's 2.3 million memberships are
about 5 MB for each worker, and cost a user 0.14 needless calls. That grows by one for every 16 million memberships, so a
far larger server would want more bits, or rosters of only the worker's shards.

We first took the store's table of members for something that can be scanned. Its keys start with the user, so it lies
among all their other rows. The scan now seeks past any user who has many, and a replica does it once: later callers get
the same roster, brought forward by the commits since.

A user's partitions are asked through separate queues, and so answer as of different positions. The memberships are cut
back to the position at which the rosters were consulted, and the log brings the rest.

`tern.toml` at 0.02 without its forked rooms, on 30 stores with 30 partitions and 40 workers, each a process of one thread
on one busy machine. One run each, in queries for each device:

| | `RoomsOf` | All queries |
|---|---|---|
| Initial sync, asking every partition | 20.1 | 24.5 |
| Initial sync, with rosters | 1.15 | 5.6 |
| A tenth of the workers die, with rosters | 1.06 | 2.1 |
| A whole restart, with rosters | 0.24 | 1.0 |

Accounts were loaded already in the first two rows, and otherwise cost up to one more. The rest of an initial sync is five
reads for each room that is new to the worker: timeline, state, heroes, receipts and members. At the target that is some
seconds of each store, so we left them apart.

## A room that every worker asks about

A room with 200,000 members has three replicas like any other, and each member's initial sync made two calls to them: one
for their rooms, and one for their own member event. A worker now has one of each under way, and the next is for everyone
who came meanwhile. With 56,000 members on 40 workers, 60,000 initial syncs made 0.29 calls each of the first kind and
0.30 of the second. The room's three stores used about 3 core-seconds each, and 1 after a whole restart.

Sending the member event with the user's rooms would save the second call altogether. We did not build it, because a
takeover would pay for it and has no use for it.

## Not feeding an overload

| What fed it | Now |
|---|---|
| A failed batch was followed at once by the next, and failed its users on all partitions | Only that partition is asked again, after 100 to 500 ms |
| Each partition's route could save up 20 hedges, so a worker that had just started hedged nearly everything | A node's queries share one budget. In the restart above, the hedges of all nodes fell from 17,600 to 1,700, though the back-off between rounds changed too |
| A batch was hedged after 50 ms, which a full one needs anyway | After 500 ms |
| After 2 s a request went to all three replicas within 50 ms | One more every 2 s |
| Large batches could take six threads of a one-core store, against the one that runs Raft and serves bodies | They have two of their own. Not measured |
| A store worked off queries whose callers had gone | The caller withdraws them, and a closed connection does too |

On paper we rejected refusing a query that has waited a second or two. Callers come back, and a refusal costs these
machines as many packets as an answer. With a bounded number of calls from each worker, waiting wastes nothing.

## An account in 20,000 rooms

A cold initial sync made up to six reads a room, 64 rooms at a time, and each 64 waited for their slowest. It now makes
four for a small room, through a sliding window of 256.

| | Before | After |
|---|---|---|
| Cold, s | 3.7 | 3.4; 4.8 under the profiler |
| Warm, s | 0.82 | 0.44 |
| Memory added, the store's caches included, MiB | 510 | 480 |

The 12 to 15 s that we had measured earlier did not come back with either binary. So the cold figure hardly moved. A
profile taken before the change had 35% of the CPU in threads waking one another, as each small query goes to a blocking
thread of the store and back. One query for a room's timeline, state, heroes and receipts would save three quarters of
those. We did not build it: the four are remembered under separate keys, which is what lets other devices share them.
