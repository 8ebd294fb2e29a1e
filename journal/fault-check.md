# The independent fault check

## The problem

The simulator and the server were written side by side, so they could share a misreading. We wanted a second opinion
written from the promises and the docs alone. It borrows the simulator's HTTP device and its remote server, which signs
events, but not its sync client, its oracle or its checks.

## How to know the right answer

| Option | Verdict |
|---|---|
| A general linearizability checker | On paper: exponential in concurrent writes, and it has no notion of a token or a fork |
| Compare each client with `/state` at the end | On paper: blind to an answer that is wrong and later corrected. Most of the wrong answers that we found were such |
| Run a second resolver | The simulator already does |
| One writer for each key, and forks with a known outcome | Chosen. A key's versions form a line, so every answer is judged in one pass |

- **Tokens are cuts.** An answer that shows a write must show all that were acknowledged before that write began. This
  judges a parked poll, about which Fresh says little.
- **Polls are a tree.** A lost answer or a rewind starts a branch, judged from what the client held at that token.
- **Writes with no transaction id** can land late if an attempt went unanswered. Allowing for that would excuse real
  reversions, so the writer gives such a key up and takes a new one.
- **Hermits.** In a busy room the next message hides a missed wake-up. Four devices poll rooms with one message in 2.5 s.
- **Partitions without root.** Namespaces need root, and `iptables` too. A proxy before each node finds the calling
  process in `/proc`, and holds bytes back in either direction.

Each judge is shown to fail on a doctored record in `crates/check/src/judge/tests`.

## What it found

| Finding | Cause |
|---|---|
| Seeds 4 and 29, Fresh: a poll from an old token lacked an acknowledged receipt, which the next poll corrected. 2 of the first 27 seeds; no fault was needed | A receipt that was overwritten after the reader's range had left the index. Overwritten rows are now read as of the horizon. Seed 4 is in the fixed set |
| Seeds 0, 22 and 29: a transaction with 100 to-device messages for one device took seconds; 2.0 to 7.4 s on separate machines | They were committed one after another. It is now one commit a recipient |
| On separate machines, the slowest ordinary write after a leader's kill took 714 to 1,052 ms, and 2 of 9 kills passed 1 s | Not isolated. Those large transactions kept the stores busy meanwhile. On a later build with that fix, 7 kills gave 717 to 859 ms. An election takes 550 to 720 ms, so the margin is thin |
| A store that is cut off from the log's leader and one peer, but not from the rest, can hold writes up for as long as that lasts: 4.2 s in seed 131 | It kept leading partitions whose commits it could not get ordered. Calls now [go round a broken link](going-round-a-broken-link.md) |
| Drill 15, Recovers: `status` said `waiting for log-2`, and `force-recovery`, run at once, said that there was nothing to force | The old leader had not yet noticed that its majority was gone. The command now lets it notice first. The drill is unchanged, and in the fixed set |
| Drills 3, 7, 11 and 23: a poll that was parked through a forced recovery waited 5 s more and got a 503. Only its retry got the reset | The end of an epoch did not end parked polls with the reset. It does now. No bound covers this; we saw it in the table of delays |
| Seed 2013, Monotonic: an acknowledged state write came back 0.7 s later, over two newer ones. 1 of 30 seeds | A request whose answer changed nothing left no trace, so a slower attempt of it could still be carried out. Such an answer is now kept while another attempt is unaccounted for |
| Drill 3, Fresh: a sync after a key upload lacked the user in `device_lists`. With no fault, 18 of 100 uploads that were sent twice at once, and none of 100 single ones | The retry changed nothing, so it did not wait for the first attempt's job. Every command that may announce keys now waits |
| Drill 3, starved: a retried registration was told that its name was taken, and its login that the password was wrong | A replica's rows may be ahead of the log. A name is now taken only once its account has a position |

Seed 2013 was luck, so we looked for a schedule that finds its fault on purpose. Flickering links alone found it in 0 of
8 runs. With state rewritten every 25 to 30 ms they found it in 8 of 12, once as a lasting loss, and after the fix in
0 of 61. One such run is in the fixed set. Our guess at the cause, too short a memory of request ids, was wrong.

## What was wrong with the check

- Seed 119 blamed a slow write on a calm moment. The rig had stopped a node to copy its disk, and had not recorded that
  as a fault. It does now, and the bound on waking polls holds through it.
- The first power cuts on separate machines never ended. A cut drops connections without closing them, and our remote
  server waited 180 s on one: all three stuck sends began at the moment of a cut. We had wiped the cluster by then, so
  that run has no verdict. It now sends again after 4 s of silence, as our clients always did.
- In the first timed run, a late start made the first three kills fall together.
- On two cores, drill 3 reported skipped to-device messages in two runs of two. The judge took every reset to acknowledge
  nothing, but a poll that began in the old epoch had rightly acknowledged what its client held. Polls that begin after
  the epoch has ended are judged as before. A model that had not written the change reviewed it.
- A run that never recovered also reported every message as lost, because no room could be read back. It now fails
  Recovers without those lines.
- Seed 2018 had writes of 11 s at a load average of about 185. We suspect the proxy, which holds a connection until it
  has found its owner in `/proc/net/tcp`, and did not prove it. Later runs each had a network namespace of their own.

## Audits of changed tests

An independent audit, by a model that had written none of them, compared each change with what it replaced.

| Change | As strict as before? |
|---|---|
| `d73d549`: the pause for copying a disk is a fault | Nearly. The rewritten rule is equivalent to the old one, and the pause is a real fault, for which we promise no bound on writes. But the outage also covers the 3 s in which the copy ages, where other faults get 2 s to settle. The bounds on writes and takeover go unjudged for those 3 s. Prompt and all that concerns right answers still hold |
| `f0be8c5`: the remote server sends again after 4 s of silence | Stricter in two ways: it gives up after 120 s, not 180 s, and a resend under a new transaction id tests Once. Delays still count from the first attempt. Looser in one: a live node that never answered one transaction used to break Recovers. That gap, which local clients had too, is closed: an abandoned attempt is now watched, and must end |
| `ad181a6`: matrix-js-sdk finishes its queued requests before it sends | Yes, for the server. No assertion changed, and the call marks no user as changed, so the library still learns of a new device only from our `device_lists`. It no longer races the library's own query. We did not repeat the run with `device_lists` left out |
| `1cdb9cb`: a cold worker for each request in the test of 500 tips | Stricter: the counts are compared after every request |
| `b9155bb`: the small room's watcher is outside the large one | Yes. The goal is for devices outside that room |
| `6c52ea4`, `7108a50`: pausing relays until one was in use | The first was looser, and the second undid it |
| `cea3a95`, `3d3d71f`: tests accept what a busy machine answers | Looser in one place: a full queue could be reported as a doubt at any time, so a server that never gave 429 would pass. Since `021d6cf` only after 300 ms. Requests are repeated only while a worker is out of touch with the log |
| `2ffad7d`: typing waits in a crowded room | Its test allowed 2 s for a promise of 500 ms. Since `021d6cf` it allows 505 ms |
| `eb22d4d`: cold syncs are timed after the log's replay | No test, but its figures cannot be compared with earlier ones |
| `10dfbb4`: a slow reader's pages are compared without `start` | Yes. That token moves with any record, and the page's length is now checked |
| `5d8b7df`: a stall names its partition | Stricter: the registration test no longer excuses an early refusal |

## Judging the runbook

The runbook's own tests were written with the server, so that audit added four drills from the docs alone.

- **A restore needs no new oracle.** We judge the run twice: up to the stop as usual, and after it as if writes later
  than the backup had never been sent. Surviving and lost messages bracket the backup's position, and only writes inside
  that bracket may go either way. Writing goes on afterwards, so that the new epoch passes the old tokens' positions.
- **After a forced recovery the client merges** the reset into what it holds, as stock clients do, so a missing tombstone
  shows. After a restore it starts afresh, since no server can name keys that it has never heard of.
- **"No poll is lost" needs a margin.** A request that is sent as its worker stops listening fails whatever the server
  does. We excuse those sent from 0.1 s before SIGTERM on, and only for workers.

## Runs

Seeds 100 to 309 ran eight at a time on a 32-core machine that was also compiling, at load averages of 100 to 300. They
made 590,889 writes and 601,419 polls through 1,266 faults, and none gave a wrong answer, lost a write or failed to
recover. 79 missed a time bound: 77 the one for writes and 28 the one for waking. All 28 ended in two spells of the
heaviest load, and some with no fault under way. So those runs say nothing for the bounds, and we measured them on
separate machines.

After that, followers were made to campaign as soon as the leader's lease ends, and to-device messages were batched. On
that build we played 25 seeds, five at a time at a load average of about 100: the two that lost a receipt and 23 that had
missed a bound. All passed, bounds included. After a leader's kill the slowest write took 823 ms (10 kills). The other
56 seeds that missed a bound were not played again, nor were the runs on separate machines.

Power cuts lose nothing, on 15 machines and on loop devices. Without fsync, on loop devices, the same run fails
Durable, Once, Monotonic and Recovers. On the 15 machines, twice, the cluster did not come back: stores stopped with "the log
has lost commits of partition N". We ended those two runs there, without waiting out the check's timeouts.

## Before the work on speed

All on `7b7a60a`, release build, five clusters at a time on 12 cores of a machine that had other work. No seed was
played twice.

| Run | Load average | Writes | Polls | Result |
|---|---|---|---|---|
| 44 fresh seeds from 1000 on, 262 faults | 25 to 65 | 226,799 | 276,865 | All pass, bounds included |
| Drills 1000 to 1017 | 25 to 65 | 54,702 | 59,257 | All pass, bounds and Keeps polls included |
| The first 10 seeds from 1100 on that kill the log's leader alone, since none of the 44 did | 93 at the end | 38,457 | 41,958 | No wrong answer. Four miss a time bound |
| Seven power cuts on loop devices | | 30,338 | 30,054 | Pass. The slowest write took 3.2 s |
| The same without fsync | | 13,585 | 7,289 | Fails, as it must: tokens are refused, and stores stop with "the log has lost commits" |

| Seed | Missed |
|---|---|
| 1127 | A write took 2.1 s after the log's leader was killed, and one 1.0 s with no fault |
| 1158 | A write took 7.0 s after the log's leader was killed |
| 1178 | Writes took 1.6 s and 1.2 s after kills of log nodes. Wake-ups took 3.5 s and 5.3 s with a store cut off |
| 1218 | A write took 1.1 s after the log's leader was killed, and one 1.5 s with no fault |

Where no bound applies, writes in 1127 and 1218 waited up to 17 s, through several faults in a row. The four ran in the
same 50 s, two were slow before any fault, and their longest writes all ended within 6 s of each other. The five seeds
that followed passed. We then found that in that minute a simulation was restarting 14 nodes under 60,000 devices on the
same machine, at a load average of up to 220. To tell the machine from the server, we played that batch of five once
more, unchanged, one at a time on an idle machine. All five kept every bound: a write took 401 to 435 ms after the log's
leader was killed, and under any single failure at most 582 ms, with wake-ups of at most 441 ms. The misses stand as
what an oversubscribed machine does.

## Before the work on large clusters

No seed was played twice on a build.

| Build | Run | Result |
|---|---|---|
| `74ed9dc` | Seeds 6000 to 6069 with 423 faults; drills 6000 to 6019; broken links 6000 to 6003; flicker 6000 to 6015 | All pass, bounds included |
| | Seven power cuts on loop devices, 28,121 writes | Pass |
| | 15 machines: 19 kills and pauses, a rolling restart, 9 partitions and 5 power cuts | Pass, bounds included |
| | Without fsync, on loop devices and on the 15 machines | Both fail Durable, Once, Exact, Monotonic, Ordered and Recovers, as they must |
| `7cf5051`, one fix earlier | Seeds 5000 to 5069, 20 drills, 4 of broken links, 15 of flicker, and the loop devices | All pass. Without fsync it fails |
| | 15 other machines: 18 kills and pauses, 4 restarts, 8 partitions and 5 power cuts | Pass. Writes resumed within 556 ms of a death. Cutting off the log's leader, 6 s after a worker's partition had healed, held a write for 1,097 ms. That worker's own partition of 4 s held one for 10 s |
| `b497b8e`, two fixes earlier | Those machines: 19 kills and pauses, and a rolling restart | Pass |

On two pinned cores the fixed set passed four times of five after the false alarm was fixed, in 6 to 8 minutes, at load
averages of up to about 120. In the fifth, other work took the load average past 500 and a restored cluster kept electing
for 2 minutes. A second such run at that time, of seed 9, failed Recovers in the same way.

## After the work on large clusters

The check passed on `9b2411e` as it stood: 76 runs and the power cuts. But it could not reach most of what was new. To aim
the faults we read the docs, the journal, and the comments of `fefd43e` and `9b2411e`. The nodes' metrics then showed held
packets, bodies that rode or came through relays, snapshots and a reload. We did not confirm the crowd's path that way.

| Never reached | Why | Now |
|---|---|---|
| A relay below another | At most two relays | `--tree` and `relays` |
| Congestion | Links were up or down | `slow-links` |
| Holding a crowd's next requests | It takes 4,096 users on one worker | `crowd` |
| Snapshots, and a worker that reloads | No run trimmed a log | `trimmed` |
| Large bodies through relays | Every commit was small | 60 KB messages, and 400 joins in one commit |
| Passwords, aliases, follow-up jobs and remote joins | Left to tests without faults | Errands |

| Finding | Cause |
|---|---|
| Seed 7126, Fresh: a typing notice was shown 2 s after it ran out, while the log's disks were full | Its end is a log record. Since `84cbd63` answers leave it out. A probe that always has a notice running out failed four seeds of four before that, and passed them after |
| Seed 7206, the same on a worker that had been cut off | It counted from when it heard of the notice. We proposed to narrow the promise, and the server was fixed instead (`cacfc95`) |
| Once: a login with a new password got 403 after the change was acknowledged. 1 of 84 such errands in one run | Two overlapping copies of the change both took effect, each with its own salt. With a hang-up and a retry it happened 23 times in 200, and after `f91b75c` never in 200 |
| Crowds 8000, 8001 and 8005, Writes resume: 1.1 to 1.6 s after a worker's kill | At least in part the rig: see [below](#the-crowd-and-the-rig) |

| What was wrong with the check | Change |
|---|---|
| The draft of `slow-links` held writes to 2 s while every link was slow. Transactions that fetch parents took up to 3.1 s | Nothing promises that, so the bound on writes is dropped for that episode, which is looser. Prompt still holds |
| A held-back parent was timed from its child's transaction, so 846 and 210 ms counted as one write | Each has its own 1 s. In the same minute, at a load average of 55, one transaction on an earlier build did take 1,043 ms |
| In the draft of `trimmed`, remote servers kept calling the paused worker until they gave up | The rig takes it out of rotation, as a balancer would |
| The draft of an errand took a refusal from a node that is no worker for the answer | It asks the next node |

A model that had not written the first two changes agreed to them.

| Run on `f91b75c` | Result |
|---|---|
| Seeds 8000 to 8099, drills 8000 to 8015, meddled 8000 to 8007 | All pass, bounds included |
| `trimmed` and `grow` once, and each other ordeal twice | All pass but the two crowds |
| Crowds 8002 to 8005, one at a time | No wrong answer. One misses the bound on writes |
| Seven power cuts on loop devices, 28,126 writes | Pass. Without fsync it fails Durable, Once, Exact, Fresh, Ordered and Recovers |
| 15 machines: 17 kills and pauses, a rolling restart, 7 partitions, a slow store and 6 power cuts | Pass, bounds included. Without fsync it fails. The one log node that lost power alone was a follower then |

### The crowd and the rig

Crowds 8000 and 8001 missed the bound on writes with 1,342 and 1,628 ms, at a load average of 64 to 70. So we played four
fresh seeds alone, at 7 to 11. They gave 392, 566, 584 and 1,070 ms: 8005 missed too.

In 8005 no write was acknowledged anywhere for 440 ms after the kill. The link proxies shared a runtime with the 5,000
reconnecting clients, so every link stalled: a fault that the schedule did not name. `4a0c955` gave them threads of their own.
Its author played four seeds at once: 1,207 to 1,264 ms before, on a server with tracing added, and 675 to 914 ms after.

A model that had not written that change checked it. No bound, seed or workload differs, cuts and lags still show in the
delays, and a crowd whose nodes all share one core fails Prompt, Writes resume, Takeover and Recovers.

We then played the whole check once more on `f91b75c`, meaning to keep the load average under 45. We failed at that: eight
clusters, that control and a build took it to 138.

| Run | Load average at its end | Result |
|---|---|---|
| Crowds 8000, 8004 and 8005 | 89, 75 and 61 | Pass, with 906, 832 and 900 ms |
| Crowds 8001, 8002 and 8003 | 113, 126 and 120 | Miss Writes resume, with 1,519, 1,570 and 1,643 ms after the worker's kill. 8002 also misses Takeover, and was slow before any fault |
| `slow-links` 8001 | 110 | Misses Prompt while every link is slow, with 2,205 ms. On the first play the worst was 1,537 ms |
| Seed 8056 | 42 | **Fails Private**, as below |
| The other 148 runs, with 99 of the 100 seeds | | Pass, bounds included |
| The power cuts | 114 | Pass, and fail without fsync |

None was played again on that build, and no run shows the crowd under the new rig on an idle machine.

**Seed 8056 was not reproduced.** With every log disk full, a deactivation returned after 4.1 s, which is one silence
and a retry. Its token then passed `whoami`. The errand takes a retry's 401 or 403 as proof that the first attempt was
committed, and the record lacks the status. We think that the retry's password check read a row that was replicated but
not ordered, as a retried registration once did. The deactivation took effect when the log had room. The judge is unchanged.

One cost on the server's side was measured apart and left alone. Linux pauses `accept` for about 30 ms each time that a
process's table of files doubles, and it doubles six times on the way to 8,192.

## After the fix for seed 8056

`dba635f` makes a refusal of a password wait for the account's position. We played as much of the check on it as fitted in
13 minutes, five clusters at a time, at a load average of 26 to 50. No judge, bound or workload changed, and each run was
played once.

| Run on `dba635f` | Result |
|---|---|
| Seed 8056 | Passes. It also passed one of two plays before the fix, so this does not confirm our guess at the cause |
| Crowds 8001 to 8003 | Pass, with 451, 622 and 817 ms after the worker's kill. The fix does not touch that path; the load average was 36 to 50, not 113 to 126 |
| `slow-links` 8001 | Passes, with a wake-up of 1,586 ms while every link is slow |
| Seeds 8000 to 8042, drills 8000 to 8003, meddled 8001, and each other ordeal once | All pass, bounds included. `upgrade` began from `f91b75c` |
| Seven power cuts on loop devices, 28,989 writes | Pass. Without fsync it fails Durable, Once, Exact, Fresh, Ordered and Recovers |
| 15 machines: 17 kills and pauses, a rolling restart, 3 partitions and a power cut of all nodes | Pass, bounds included |

On separate machines a store's kill held a write for 696 to 874 ms, against 560 to 633 ms before, and the bound is 1 s. With
no fault the slowest write took 821 ms, against 701. The machines were others, and their stores were about 90% busy in one
reading, but we did not isolate the cause.

## Every ordeal, before the release after 0.4.0

Seeds 9101 to 9126 ran once each on a release build of `77c87710`, two at a time on three cores, with the check itself in a debug build. The machine's load average
was 65 to 245, so the runs say nothing for the time bounds. `hangs` and `archive` had the side load, and `upgrade` began from 0.4.0.

| Run | Result |
|---|---|
| `faults`, `flicker`, `sick-leaders`, `force-old`, `move` and `grow` | Pass, bounds included |
| 17 others | Miss Writes resume, and `outgrow` also Prompt. Nothing else is broken |
| `zones` | Misses those two and Contained, while a third cluster shared its cores. With one zone cut off, the log took a running store of another for down for 2.5 s, and transactions got 202 |
| `crowd` | Misses all three time bounds by far, and **fails Fresh** once. The judge was wrong, as below |
| `trimmed` | Not finished, so it has no verdict. After 45 minutes its worker was still paused |
| `zones` 9135, at a load average of 75 | Misses only Writes resume |
| `no-quorum` 9132 to 9134 | Miss only time bounds. Two of them met 202s, 139 and 63 times, and none was needless |

**The crowd's Fresh.** A device took a token under a filter that left a room out, while someone typed there. Its next sync had a wider filter, and nothing had happened in that room since,
so it was not sent the notice. No filter is owed what an earlier one kept back, and the judge asks that for no message or receipt. It asked it for typing by accident, since the change
that excused the end of such a notice. Now it asks for a notice only if that changed since the token. The same record then breaks only time bounds.

We also tried to see the check fail on a build whose spool drops everything. That debug build was too slow on those cores: two runs met no 202, and a third was given up.
