# Presence

The table and the tree are as described here. Who sees a user, and how devices are corrected, [has since been replaced](presence-from-memberships.md).

## The problem

Presence was the largest thing that Synapse's users have and ours lacked. It is also what Synapse's large operators turn off first, because
each change is written, and wakes everyone who shares a room. The goals were these. A change shows within 5 s, its fan-out is bounded, it adds
at most a tenth to lived-in Tern's CPU, and a takeover sends nobody offline. On 400 workers, none may call all the others.

A user's devices may be on any worker, and so may those who watch them. So each change must get from one worker to an unknown set of others.

## Options

Only the chosen one was built and timed. The others were judged on paper.

| Option | For | Against |
|---|---|---|
| Records in the log's feed, as typing has | It exists, reaches every worker, and is ordered | After a restart 600,000 devices come online at once, and those records would stand ahead of messages. A new worker still needs the present state from somewhere |
| A keeper for each shard, which viewers ask | No worker holds everyone | A user's contacts are on all shards, so every worker calls every other. A keeper's death loses its users |
| A tree whose root numbers the changes | One cursor for all workers | Each new root begins a reign, and tokens must be translated between reigns |
| Each worker reads the members of its users' rooms | Entries need not list rooms | A takeover then reads every room's members, and the cache keeps no members for small rooms |
| **A whole table on each worker, merged along a tree** | No read on a poll's path, no leader, and any worker can die | Memory on each worker grows with the server's users |

## The design

`crates/sync/presence` is the logic, with no IO. `crates/api/presence` drives it.

- **The table** has an entry for each user: a status, who holds it, and keys of the user's small rooms. Of two versions the later wins, on a
  clock that all messages carry. So merging is idempotent and needs no order.
- **The tree** follows from the map. Each worker calls one parent every 250 ms, and both say what is new since the last call. A parent has 20
  children, so 421 workers need three levels, and a change crosses at most four edges. A worker whose parent fails calls a spare, and the two
  resume from a time up to which both are known to be complete.
- **Going offline takes two steps.** The holder leaves the user vacant, which nobody is shown, and any worker with a device of theirs takes
  them. After 20 s of vacancy they are offline. If a holder dies, the owner of the user's shard takes the first step. Waits are counted in
  ticks while the feed is alive, so a paused or cut-off worker sends nobody offline.
- **Fan-out** is bounded by rooms: only those of up to 300 members carry presence, and 1,000 for a user. A change rides on whatever answer
  comes next, and ends a poll by itself only after 2.5 s. So a device gets at most one answer for presence in that time, however many change.
- **A token** gains a 26-byte mark while presence is on. A token without one is told everything once. Another worker reads the mark with some
  slack, so it may repeat an event and never skips one.

It is off by default, unlike in Synapse. An upgrade should not begin to tell other servers when each person is at their screen. While it is
off, no task runs, and a poll pays one test of an `Option`.

## What went wrong

The first paging had one cursor, the stamp of the last entry sent. An entry whose rooms had changed before that stamp and whose status had
changed after it was then sent without its rooms. A page now has two cursors: how far the peer is known to be level, and where the page ends.

## What it meets

| It meets | What it does |
|---|---|
| Forks | A user's rooms are read again whenever a record of the log names them, which a reverted membership does too |
| Readers | Rooms come from the worker's own memberships, and ignored users from its settings. Only joined rooms count |
| Removal | Deactivation ends the devices and leaves the rooms, so the user is offline to all. The message is account data and goes with that. A remote user who leaves can stay listed for that room until their entry is next looked at |
| Credentials | A logout ends the poll, and the device lingers like any that has stopped |
| Retries | Setting is idempotent, and a repeated page changes nothing |
| Failures | The table is soft state. After all workers have lost it, a device with an older token is told that the members of its small rooms are offline unless they have returned. A restore does the same, and takes the message back with the account. Without a majority, a user whose rooms are cached still changes |
| Rehearsals | EDUs go through the sender, which asks the outlet |
| Size | The manual's table of limits. Nothing grows with age |
| Upgrades | Nothing runs before the finalize, so no older worker sees a mark or is called |
| Moves | Synapse's presence and status messages are not imported |

`crates/sync/presence/src/tests/mod.rs` plays clusters of up to 400 workers on a paused clock, with deaths, restarts and cuts.

## Measured

A twelfth of `tern-presence.toml` and of `tern-lived-in.toml`, in turn on one world, with a release build of `681b52eb`. The nodes had ten cores
at a high priority, on a machine that was full of builds. One run each.

| | Off | On |
|---|---|---|
| Half the peak, the first 15 s: cores in all, and on workers | 3.31, 1.68 | 3.74, 1.97 |
| The peak, 50 s: the same | 3.61, 2.04 | 3.75, 2.24 |
| p99 of messages at the peak, ms | 112 | 134 |
| Largest worker at the peak, MiB | 527 | 550 |

So it added 4% at the peak, and 13% in the first phase. That phase follows a restart of everything, so it probably paid for reading rooms'
members to correct old tokens. The tokens of the saved world had marks, and the run without presence took them.

A zone was then killed for 35 s, and came back. In every sample of the gauges, the workers knew 49,834 users and had none of them offline.

A second run with presence, on a slightly later build, took 3.89 and 4.13 cores, of which workers had 2.16 and 2.51. It had no run without
presence beside it. Its simulators took 23% more than the first run's, so the machine was probably slower, but the tenth is not proven.

The simulator's first way of observing was wrong. It timed every event from the user's last change, so what a worker repeated after a takeover
counted as late: p50 2.3 s and p90 2.9 s, but p99 12.6 s. It also counted 161,545 events that said `offline`. The table had no such user, so
those were the corrections for members who were not polling. It now remembers what each device was told, and counts only changes. Both
explanations are inferred, since this workload has not been played again with that.

At this scale a worker takes in 83 changes a second. In all of Tern it would be 1,000, and the table twelve times as large. That has not been
run, and 400 workers have been played only in the crate's test.

A small play with the corrected simulator had a debug build, three workers and 400 devices, each account changing every 20 s. With no fault, the
slowest of 12,222 changes took 3.0 s. With a worker killed and restarted, nobody was shown offline, but p99 was 9.6 s and the slowest 14.1 s. So
some of the large runs' tail was real. The next section has the cause.

## A device that moves, and a state that is set elsewhere

A device that moves lingers at its old worker for 10 s. There its `online` outranked the `unavailable` that it now said elsewhere. The same rule,
that the highest state of all workers wins, overruled a `PUT` at any worker but the holder. Both had one cause: no worker could tell that what it
remembered of a device was older than what another had heard.

| Option | Why not |
|---|---|
| Linger for 1 s | A client that pauses between polls would flicker, and the `PUT` would still lose to a parked poll |
| The later claim wins, whatever its state | A phone in a pocket would make its owner idle while she types on her laptop |
| A claim names one device | Two devices that move together then take two rounds, and show `online` again in between |
| **A claim names the words on which it rests, and the last `PUT`** | |

A *word* is a session and the time at which it last named its state. A worker takes over any later word of one of its devices, and takes a user
from the holder once it has something later than each word of the claim. A claim is written again when its set of sessions changes, and not when a
device repeats itself, so polls cause no more gossip than before.

400 devices on three workers, each account changing every 20 s, with a worker killed and restarted twice in 70 s. One run each, on a busy machine:

| A change is shown, in s | p50 | p90 | p99 | Slowest | Changes |
|---|---|---|---|---|---|
| Before, a release build | 1.5 | 2.9 | 12.6 | 14.7 | 16,075 |
| After, a debug build | 1.3 | 2.7 | 2.9 | 4.4 | 16,780 |

A twelfth of lived-in Tern was then played again on ten cores, in the order on, off, on. A fourth play lost its folder, and gave nothing.

| | On | Off | On |
|---|---|---|---|
| Half the peak, the first 15 s: cores in all, and on workers | 2.90, 1.54 | 3.23, 1.52 | 2.73, 1.52 |
| The peak, 40 s: the same | 3.01, 1.92 | 3.12, 1.87 | 3.10, 1.93 |
| Largest worker at the peak, MiB | 555 | 510 | 554 |
| A change is shown: p99 and slowest, s | 3.1, 4.5 | | 3.1, 4.5 |

So workers took 3% more, which is within the tenth. But the machine was busier during the play without presence, as its stores' CPU shows. Both plays
with presence counted 37 users who were shown offline. The forked rooms change 20 memberships, which would explain that. It was not traced.

## Whom a device no longer sees

Those who stayed in a room were told that its leaver was offline, but the leaver was told nothing. And that notice was kept for ten minutes, only at
workers with a viewer in the room, so a device that was away or changed workers missed it too.

- **For those who stay,** an entry now lists the rooms that its user has left in the last week, 1,000 at most. So every worker knows of them, also
  one that has only copied the table. A room keeps its last 600 leavers.
- **For the leaver,** the first idea was to call everyone offline whom the table has in that room. But the table does not know when they joined, so
  a repeated old token would have listed the room's later members. Each name is now checked against the room's state at the leave, in one read
  beside the poll. The mark says how far the device has been told of its leaves, so it may move or pause meanwhile. That took it from 18 bytes to 26.

What is left: a former member can learn that somebody whom they knew in the room has an entry in the table. And if the room has been purged before
the read, they are told nothing.
