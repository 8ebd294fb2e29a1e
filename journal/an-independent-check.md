# An independent check of 0.4.0

The [fault check](fault-check.md) plays no purge, no bridge and no restore from the archive, and its judges grew with the code. So a second recorder
and judge were written from the docs, before reading the code that they test. They are not in this repository. Two rounds found three bugs, all fixed.

## The promises

| Promise | Judged as | Result |
|---|---|---|
| [Durable, Once, Ordered](../docs/promises.md) | `/messages` and every timeline have each acknowledged event once, in order. A retry gets the first id | Held |
| Exact, Fresh, Monotonic | After each answer a device holds each room as of one step, and all rooms as of one position. No reset and no 4xx but 429 | **Broken**, and fixed |
| Never late | By the fault check | **Broken**, and fixed |
| Private | No room that the user is not in, and nothing after a leave | Held |
| Recovers | No crash, no 5xx but 503, and the status is in order after each fault | Held, but see below |
| [Unread counts](../docs/sync.md#unread-counts) | They equal a count of the record, through mentions, receipts, redactions, mutes and purges. Devices change workers, and return to restarted ones | Held |
| [Logouts](../docs/sync-nodes.md#logouts) | No worker serves a later request, and no such message is stored. Sessions end in seven ways, revocation among them | Held |
| [Moderation](../docs/moderation.md) | Once a lock, a suspension, a room's block or its end is acknowledged, every worker follows it, also one that was paused | Held |
| [Calls](../docs/calls.md) | A delayed event is sent once, never early, and not after an acknowledged cancel. A joined device holds every sticky event | Held |
| Contained | Every copy of a partition dies, and all workers restart. A sync is whole or refused, and is served if the user's rooms can be read | Held, eight times |
| [Purges and retention](../docs/retention.md) | Old tokens get exact state and `limited`. Nothing purged returns, nothing else goes, and a purged room cannot be joined | Held |
| [Bridges](../docs/bridges.md) | Each event of a followed room and no other, in order. A retry has the same id and body. Only the last is repeated | **Broken**, and fixed |
| [Splits](../docs/cluster.md#splits), [zones](../docs/operations.md#spread-over-zones), quiet groups | All of the above, through splits, losses of a zone, and losses of a store after 4 s without a commit | Held |
| [The archive](../docs/backup.md) | Every disk is wiped under load. The restore is one position, loses at most 10 s, undoes no older purge or logout, and resets every token | Held: 0.3 to 3.8 s lost |
| [Upgrades](../docs/upgrades.md) | All of the above, while nodes roll forward, partly back and forward between faults, and one is killed during `finalize` | Held, in two plays |
| Large answers | One of 150 MB stays whole and right through stores' deaths, a split, a redaction and a purge | Held, once each |

## The method

Three zones have 9 to 20 processes, with a proxy on each link. Nodes are killed, paused, cut off one way or both, slowed, and restarted on their own, old
or empty disks. Thirty-six devices poll about 40 rooms in four dialects, and now and then from an old token. Two recording bridges refuse some transactions.

Each room has one writer at a time, which numbers its steps. So the record alone says what a room held after each step, and the judge never asks the
server for the truth. An answer must match a step between the last acknowledged before its request and the last begun before its end.

| | First round | Second round |
|---|---|---|
| Plays, and faults | 9 and 173 | 10 and 91 |
| Builds, and the last of them | Four, `3a34b98f` | Five, `006c610e` |
| Writes a second | About 30 | A median of 230 in the fastest play. Floods of 200 senders added 39,000 messages, up to 860 a second |
| Writes, and sync answers | 51,000 and 55,000 | 63,000 and 48,000, of which 18,600 by `/v4/sync` |
| Logouts, and requests after them | 2,300 and 13,900 | 930 and 5,600 |
| Purges, and rooms synced from below their floor | 333 and 1,000 | 233 and 530 |
| Events at bridges, and repeated transactions | 75,000 and 589 | 128,000 and 214 |
| Requested splits | 69 | 32 |
| Takedowns and their ends, and requests after them | | 2,400 and 24,000 |
| Delayed events, and sticky ones outside a timeline | | 2,300 and 44,000 |
| To-device messages | | 15,000 |

In the second round most users were visitors at their worker, and some sliding ranges held two rooms. Three plays ran on `006c610e`, as a debug build, and found nothing.
In the first round an older load with a judge of its own added forks, keys and another server. It held through 40 more faults.

To show that the judge can fail, records were spoiled in 33 ways, such as a wrong count, a missing `limited`, a 200 after a lock and a delayed event sent twice.
It named each. Three of its complaints were its own errors: two about narrow ranges, and one about a sticky event's remaining time in a bridge's retry.

## The fault check beside it

Forty new seeds shared four cores with those plays and a compiler.

| Seeds | Build | Passed | A write was too slow | A wrong answer |
|---|---|---|---|---|
| 41000 to 41003 | `7d4e94ba`, debug | 1 | 3 | |
| 41004 to 41019 | `75fff0e0` | 13 | 2, at 1.1 and 1.4 s | Seed 41004 |
| 41020 to 41039 | Guided by a profile, from before the two fixes below | 19 | 1, at 2.1 s with a full disk | |

## What it found

**After a purge, [a room came into a sliding range without its state](bugs/sync/a-purged-room-came-without-its-state.md).** It needs no fault. The first round missed it, because every range held all rooms.

**A paused worker [landed an old write over later ones](late-writes.md#a-long-wait-for-the-stamp)**, if its client had moved on and left the connection open.

**A paused worker sent a bridge an old transaction.** It woke with events that it had been reading, and sent them after its successor had sent some fifty more.
A bridge that remembers only the last id repeats those messages, and goes back to old state.

The plays missed it, though they pause the worker that sends. Pausing it while the bridge holds its request is harmless, which was the wrong first guess.
Reading the courier showed the moment, and a script that aims at it failed at its first attempt. The courier did look for a newer transaction before
sending, but only in what it had heard of the log.

| Option | |
|---|---|
| Ask the log before every transaction | One more round trip each, and that answer can be as old after a pause |
| Send only within a second of asking, and otherwise ask again | Chosen. Storing the transaction counts as asking, so a healthy courier pays nothing |

[The test](../tests/known_issues/fixed/bridges/paused_worker_repeats_an_old_transaction.py) failed three times of three before, and passed three after. It must also cut the
worker's link to the log, or the log's news waits in its socket and wins. A request that is on its way [cannot be called back](../docs/inherent-limits.md#the-client-and-bridge-apis).

Twice the judge reported a dead worker. Each died of SIGHUP, and was paused just as the shell that had started the play ended. That was put down to the rig.

## Not covered

- The bounds of 1 and 2 s, and Fair. The machine was busy.
- Purges and bridges in rooms that fork or have other servers. Bridges' typing, to-device messages and queues after a restore.
- Sliding sync with several lists, filters or subscriptions. Sticky events that expire.
- History visibility, threads, keywords, push, media, OAuth's grants, denied servers, the move from Synapse, forced recovery, and an archive in a bucket.
