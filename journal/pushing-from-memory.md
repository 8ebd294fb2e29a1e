# Pushing from memory

**Problem.** On lived-in Tern a push cost 1.3 ms, or twenty responses. It read its event and its badge from the stores, which made half of all queries, and
its cursor made 7% of all commits. Only one account in fifty had a pusher there, and every real phone has one. A room that notified more than 12 to 20 times
a second also fell behind, since each call waited for a fence.

## One path, with memory in front

The task for each pusher stays, and so does the registry that wakes it from thin records. `Reader` puts each of its questions to the worker's cache, and to the
stores if the cache cannot tell. So a backlog, a lost body, a full cache and a cluster before the finalize need no code of their own, and a pusher can change
sides between two pages.

| Option | Verdict |
|---|---|
| A second kind of task for pushers that keep up, which hands over to the old one | Two ways to choose and to send, and a handover to get right. Not built |
| The push crate takes parcels from the feed itself | It would decode each body again, and keep counts of its own. Not built |
| The room judges for its followers as a body arrives | It saves a task's wake-up, but puts users' rules on the path of every delivery. Not built |
| **The task asks the cache first** | Chosen |

Most events that reach a pusher are from large rooms that its user has muted. So they are *sifted* first, by the traits that unread counts use, which needs no parsed rules.
The sieve may only err towards trying the rules. It gives up on a mention, on a keyword that notifies, and on an account beyond the quota.

The cache's counts do not say which events are calls. At first a pusher watched for calls itself, and asked the store about anything unread that was older than its own start.
And a user is loaded with the counts of the default rules, so each muted room was counted again. With a pusher on every phone, nearly every push of a run is some pusher's first, and
those two made 0.9 reads a push. Now a room's totals say before which alert its calls lie. And rules that only set a room to mentions count nothing where the default ones highlight nothing,
which spares sync that read too.

## Cursors

The plan was one entry in the log with every worker's position. These were weighed on paper.

| Option | Verdict |
|---|---|
| A position for each worker, in the log | The fewest commits. But a pusher that lags needs a row on its partition *before* the position passes it, and a restore must take both back together. The map's version would also change every 2 s |
| A position for each shard and partition, which covers all its pushers | A worker can vouch for a pusher that it has not heard of yet, whose announcement is on its way. That loses pushes |
| All cursors of a partition in one commit | Few commits, but still rows for each push |
| **A mark for each worker and partition, which pushers join one by one** | Chosen. A worker vouches only for those that it has added, and a laggard leaves in the commit that moves the mark |

The price is a commit for each worker and partition every 2 s, and never more than there are pushes. That is about 700 a second at Tern's size, whatever the
number of pushers, against 1,400 for one pusher in fifty before. With 500 workers and 100 partitions it could reach 25,000, and a mark in the log would then be worth its trouble.

A sweep of old marks first scanned a table whose keys begin with their owner, which panics. Its test found that.

## A busy room

The fence before each call is what keeps a redacted event from being pushed. No way was found to keep one for each call and have a room keep up, since a room's calls
follow one another.

| Option | Verdict |
|---|---|
| Several calls of one room at once | The gateway may take them in any order |
| Hold back each redaction's answer for as long as a fence is shared | Strict, but every redaction would pay for it, and sync shows one before its answer anyway |
| A call that has waited behind another uses the node's last fence, if that began within 200 ms | Built in `98acbfcd`, and taken out again. A backlog of 100 then waited for fewer than 50 fences |

Such a call could miss a redaction that was acknowledged up to 200 ms earlier and had not reached its node. That is a weaker promise, so each call has its own fence again, and a busy room still falls behind.
A licence might do both: a redaction would then wait for the holders of its room's pushers, as a logout waits for a shard's.

## Who serves a pusher

The owner of its user's shard does, since that cache has the user, and the standby's has them after a takeover. Shards move far more often than the old slots did. So a worker lists only the
slots that it gains, and a partition lists pushers by shard, where it scanned them all for each asker.

## Other servers

A sender read a partition's queue whenever that grew, at most every 25 ms. The queue's row now travels as a second parcel, whose id follows from the record's partition, number and hash. Only senders want it.

| Option | Verdict |
|---|---|
| Add the row to the body's parcel | Every worker with a member of the room would get each event twice |
| The leader calls the senders | Up to eight more packets in each beat |
| **A parcel of its own** | Chosen. It rides in packets that leave anyway, and one that is lost costs a read |

The reads were paced, so they never grew with the traffic: eight senders made 1,000 a second at most. That they were 28% of all queries is true only of a small play.
A parcel holds the row as it was first written. What has waited over a second is still checked for redactions before it leaves.

## Measured

These are plays of `fleet local` at `--scale 0.015 --rooms 0.33 --age 60`, in three zones, for 40 s at the peak. All nodes and the simulators shared four cores of a machine whose load was 125 to 270,
so **the counts are good and the CPU is rough.** The first column is one run of the build before, and the others are two runs each, in turn. The later build has other changes too.

| A second | Before | From memory | From memory, `tern-pushers.toml` |
|---|---|---|---|
| Pushes | 58 | 58, 58 | 280, 278 |
| `ReadToPush`, `ReadPusher` | 71 | 0, 0 | 0, 0 |
| `RoomsOf`, mostly for pushers | 23 | 0.6, 0.6 | 0.5, 0 |
| `CountBadge` | 87 | 5, 4 | 106, 110 |
| `CountUnread` | 246, for other reasons | 0, 0 | 137, 151 |
| Commits of cursors | 22.5 | 4.4, 4.4 | 4.5, 4.6 |
| `ReadQueue` | 117 | 0.6, 0 | 0, 0 |
| All commits | 317 | 290, 298 | 297, 296 |
| Cores | 2.23 | 1.91, 1.86 | 2.19, 2.20 |
| Of which workers | 0.68 | 0.58, 0.53 | 0.70, 0.71 |
| p99 of a push, ms | 188 | 2,163, 49 | 91, 94 |

So pushes from memory take 3 queries and 0.3 commits off each push, and the parcels take 117 queries a second off this play. The variant cost 15 and 18% more than the workload without.
In the run with 2,163 ms, deliveries stalled as long, the simulator was up to 334 ms late at its p99, and Prompt was broken four times. The variant's counts were read before the change to calls and muted rooms above.

A third play of the variant, under `perf`, took 2.41 cores with the same counts. Push was about 17% of the workers' CPU there, and flat: calling the gateway 7.5%, the badge 2.7%, parsing each user's
rules once 1.4%, and sifting under 1%.

### Other inputs

These [scripted cases](../docs/simulator.md#scripted-cases) were played once with each build, at sizes that nothing was tuned to, on the same four busy cores.

| Case | Before | After |
|---|---|---|
| 600 pushers in one room with ten messages a second: p99 of a push | 3,783 ms | 160 ms |
| The same: CPU of the workers, and of the stores | 11.3 s, 7.3 s | 7.5 s, 2.6 s |
| A remote server's 7,000 events, into one room | 988 a second | 1,413 |
| The same over 50 rooms | 760 | 711 |
| A remote server's mixed transaction, median | 26 ms | 21 ms |
| An old token, with all of 1,400 rooms changed, cold | 345 ms | 368 ms |
| That account's first sync, cold | 298 ms | 312 ms |
| The first join to a remote room of 5,600 | 2.0 s | 2.2 s |
| 1,400 devices return | 757 a second | 780 |

Only the first two rows are this entry's doing. The widest gap that is left is the backlog over many rooms, where an event costs the stores 1.1 ms, against 0.3 in one room. It has not been traced.

## What it meets

| It meets | |
|---|---|
| Forks | Memberships and the timeline are those that sync reads. A commit with a gap goes to the store, which alone has late messages |
| Readers | `Viewer::can_see` and the account's settings, as in sync |
| Removal | Before each call, the event is read again if the room has redacted or purged anything since |
| Credentials | A logout deletes the pusher, which the cache notes for the account, as it does a lock |
| Retries | Each save is true whenever it lands. After one in doubt, the worker begins a new mark. A worker that has lost a pusher cannot take it off its successor's mark |
| Failures | A new epoch, a recorded loss or a split begins new marks. Both halves of a split keep the old ones. A partition that is down holds back only its own pushers' cursors |
| Rehearsals | The tasks run only while the outlet is open, as before |
| Size | One row for each pusher. A partition deletes the marks that nobody follows at every 1,024th. A worker follows 50,000 users for their pushers |
| Upgrades | Before the finalize every read goes to the stores, each cursor is a commit, and no row is sent ahead. Pushers are listed by shard once a migration has added the old ones |
| Moves | An imported pusher has no row, and begins at its own cursor |
