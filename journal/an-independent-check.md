# An independent check of 0.4.0

The [fault check](fault-check.md) plays no purge, no bridge and no restore from the archive, and its judges grew with the code. So a second recorder
and judge were written from the docs, before reading the code that they test. They are not in this repository. They found one bug.

## The promises

| Promise | Judged as | Result |
|---|---|---|
| [Durable, Once, Ordered](../docs/promises.md) | `/messages` and every timeline have each acknowledged event once, in order. A retry gets the first id | Held |
| Exact, Fresh, Monotonic | After each answer a device holds each room as of one step, and all rooms as of one position. No reset and no 4xx but 429 | Held |
| Private | No room that the user is not in, and nothing after a leave | Held |
| Recovers | No crash, no 5xx but 503, and the status is in order after each fault | Held, but see below |
| [Unread counts](../docs/sync.md#unread-counts) | They equal a count of the record, through mentions, receipts, redactions, mutes and purges. Devices change workers, and return to restarted ones | Held |
| [Logouts](../docs/architecture.md#logouts) | No worker serves a later request, and no such message is stored. Sessions end in six ways | Held |
| [Purges and retention](../docs/retention.md) | Old tokens get exact state and `limited`. Nothing purged returns, nothing else goes, and a purged room cannot be joined | Held |
| [Bridges](../docs/bridges.md) | Each event of a followed room and no other, in order. A retry has the same id and body. Only the last is repeated | **Broken**, and fixed |
| [Splits](../docs/splits.md), [zones](../docs/cluster.md#zones), quiet groups | All of the above, through 69 requested splits, 13 losses of a zone, and 9 of a store after 4 s without a commit | Held |
| [The archive](../docs/archive.md) | Every disk is wiped under load. The restore is one position, loses at most 10 s, undoes no older purge or logout, and resets every token | Held: 0.3 to 2.2 s lost |
| [Upgrades](../docs/upgrades.md) | All of the above, while nodes roll forward, partly back and forward between faults, and one is killed during `finalize` | Held, in one play |
| Large answers | One of 150 MB stays whole and right through stores' deaths, a split, a redaction and a purge | Held, once each |

## The method

Three zones have 9 to 17 processes, with a proxy on each link. Nodes are killed, paused, cut off one way or both, slowed, and restarted on their own, old
or empty disks. Thirty-six devices poll about 40 rooms in three dialects, and now and then from an old token. Two recording bridges refuse some transactions.

Each room has one writer at a time, which numbers its steps. So the record alone says what a room held after each step, and the judge never asks the
server for the truth. An answer must match a step between the last acknowledged before its request and the last begun before its end.

| Nine plays had | |
|---|---|
| Faults | 173 |
| Writes, and sync answers | 51,000 and 55,000 |
| Logouts, and requests after them | 2,300 and 13,900 |
| Purges, and rooms synced from below their floor | 333 and 1,000 |
| Events at bridges, and repeated transactions | 75,000 and 589 |

They ran on four builds as the code changed. Two were on `3a34b98f` or just before it, and only the upgrade's had refresh tokens. An older load with a
judge of its own adds forks, keys, to-device messages and another server. It held through 40 more faults.

To show that the judge can fail, one record was spoiled in 18 ways, such as a wrong count, a missing `limited`, a 200 after a logout and a changed retry.
It named each. No server with a planted bug was played.

## What it found

**A paused worker sent a bridge an old transaction.** It woke with events that it had been reading, and sent them after its successor had sent some fifty more.
A bridge that remembers only the last id repeats those messages, and goes back to old state.

The plays missed it, though they pause the worker that sends. Pausing it while the bridge holds its request is harmless, which was the wrong first guess.
Reading the courier showed the moment, and a script that aims at it failed at its first attempt. The courier did look for a newer transaction before
sending, but only in what it had heard of the log.

| Option | |
|---|---|
| Ask the log before every transaction | One more round trip each, and that answer can be as old after a pause |
| Send only within a second of asking, and otherwise ask again | Chosen. Storing the transaction counts as asking, so a healthy courier pays nothing |

[The test](../tests/known_issues/fixed/paused_worker_repeats_an_old_transaction.py) failed three times of three before, and passed three after. It must also cut the
worker's link to the log, or the log's news waits in its socket and wins. A request that is on its way [cannot be called back](../docs/inherent-limits.md#requests-to-a-bridge).

Twice the judge reported a dead worker. Each died of SIGHUP, and was paused just as the shell that had started the play ended. That was put down to the rig.

## Not covered

- The bounds of 1 and 2 s, Fair and overload. The machine was busy, and the load only about 30 writes a second.
- Purges and bridges in rooms that fork or have other servers. Bridges' typing, to-device messages and queues after a restore.
- History visibility, threads, keywords, push, media, OAuth, calls, the move from Synapse, forced recovery, and an archive in a bucket.
- What came after `3a34b98f`, such as the gates for a returning crowd and servers' shared catch-up.
