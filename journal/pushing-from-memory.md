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

The cache's counts do not say which events are calls. A pusher notes the room's tally when it last could not rule out a call, and asks the store only while something
older than that is unread.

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
| **A call that has waited behind another uses the node's last fence, if that began within 200 ms** | Chosen. The next fence passes beside the calls |

So such a call can miss a redaction that was acknowledged up to 200 ms earlier and has not reached its node, where before that time was the length of one fence. A room's first call, and
every retry, still has its own.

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
| Upgrades | Before the finalize every read goes to the stores, and each cursor is a commit |
| Moves | An imported pusher has no row, and begins at its own cursor |
