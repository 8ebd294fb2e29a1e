# The fault check's runs for release 0.1.0

The run log behind that release's figures. [The check itself](fault-check.md) has the design and the bugs that it found.

They are from release builds. The whole check ran on `f91b75c`, and part of it on `dba635f`, which differs only in how a
password is refused. With fsync on, no run lost a write or gave a wrong answer to a sync.

**No finding is open on `dba635f`.** On `f91b75c`, seed 8056 failed Private in one of two plays: while the log's disks were
full, a retried deactivation was answered and its session still worked. A refusal of a password now waits until the
account's last change has a position. The seed passed its one play since, which alone proves little, as it does not fail
every time. `crates/halyard/tests/operations/accounts.rs` has a test for the case.

**Time bounds were missed on an overloaded machine**, mostly by `--ordeal crowd`, in which a killed worker's 5,000
devices all move to one other. Even its passes leave little margin.

| Build | Load average, on 32 cores | Crowds | Slowest write after that kill, ms | Devices served elsewhere, ms |
|---|---|---|---|---|
| `dba635f` | 36 to 50 | 3, which pass | 451 to 817 | 752 to 982 |
| `f91b75c` | 61 to 89 | 3, which pass | 832 to 906 | 913 to 1,260 |
| `f91b75c` | 113 to 126 | 3, which fail | 1,519 to 1,643 | 1,191 to 2,066 |

The first and last rows are the same seeds. At a load average of 110, one `slow-links` run on `f91b75c` also missed Prompt
while every link was slow, with 2.2 s. On `dba635f`, at 42, that seed took 1.6 s.

Each figure below is the worst delay during one event, in ms. The slowest write may be a remote server's, whose parents
must be fetched. Typing and receipts are left out: in a room of over 20 members they wait 500 ms on purpose. Where a bound
applies they took at most 688 ms on separate machines, and 1,577 ms on one.

## On separate machines

One run of `check record --pace 2 --crowd 300` on each build, with 321 devices, on 15 one-core AMD EPYC virtual machines:
3 log nodes, 4 stores, 5 relays in a tree, 2 workers and the client, joined by tunnels. Both passed, bounds included. Each
failure lasted 2 to 7 s. The runs had different machines, and such machines vary in speed by up to a factor of two. The
ranges cover all trials.

On `dba635f`, with 66,937 writes and 113,589 polls:

| Event | Trials | Slowest write | Slowest wake-up | Devices served elsewhere |
|---|---|---|---|---|
| None | 1 | 821 | 441 | |
| The log's leader is killed | 3 | 502-590 | 489-551 | |
| It is paused or cut off | 3 | 479-691 | 494-719 | |
| A store is killed | 3 | 696-874 | 198-374 | |
| It is paused or cut off | 3 | 537-888 | 246-514 | |
| A relay is killed, paused or cut off | 5 | 307-456 | 205-338 | |
| A worker is killed | 2 | 431-515 | 427-521 | 395-451 |
| Each node in turn is restarted with SIGTERM | 14 | 115-631 | 110-691 | 118-451 |
| A worker is paused, with no load balancer; no bound applies | 1 | 4,074 | 3,996 | |
| All nodes lose power, for about 6 s; no bound applies | 1 | 9,634 | 9,632 | |

On `f91b75c`, with 98,898 writes at about 230 a second and 185,337 polls:

| Event | Trials | Slowest write | Slowest wake-up | Devices served elsewhere |
|---|---|---|---|---|
| None | 1 | 701 | 373 | |
| The log's leader is killed | 3 | 484-543 | 471-487 | |
| It is paused or cut off | 3 | 471-535 | 457-508 | |
| A log follower loses power, or is cut off one way | 2 | 243-253 | 251-279 | |
| A store is killed or loses power | 4 | 560-633 | 181-251 | |
| It is paused or cut off, also one way or in part | 5 | 240-635 | 171-566 | |
| Its packets are delayed by 50 ms | 1 | 769 | 251 | |
| A relay is killed, paused or cut off | 5 | 226-427 | 201-244 | |
| A worker is killed | 2 | 445-472 | 386-514 | 396-428 |
| Each node in turn is restarted with SIGTERM | 14 | 106-370 | 78-426 | 234-302 |
| A worker is paused or cut off, with no load balancer; no bound applies | 2 | 3,172-5,043 | 1,843-3,201 | |
| All log nodes, all stores or all nodes lose power; no bound applies | 4 | 3,686-5,449 | 314-7,231 | |

With fsync turned off on `f91b75c`, one power cut of all nodes lost acknowledged writes, and the check failed.

## On one machine

The whole check is 100 seeds, 16 drills, 8 drills that are meddled with, and all the other ordeals. About a third of its
clusters have a tree of relays. It was played twice on `f91b75c`, on a 32-core AMD EPYC virtual machine that had other
work. The play on `dba635f` had 44 seeds, 4 drills, one that was meddled with, 3 crowds and each other ordeal once.

| Play | Runs | Writes | Load average | Result |
|---|---|---|---|---|
| First on `f91b75c` | 152 | 1,083,531 | 24 to 74 | 150 pass. Two crowds miss the bound on writes, under a rig whose clients [could stall its links](fault-check.md#the-crowd-and-the-rig) |
| Second on `f91b75c`, with today's rig | 156, with 100 of the seeds | 1,133,804 | Up to 138 | 151 pass. Seed 8056 and the four above fail |
| On `dba635f` | 66 | 568,007 | 26 to 50 | All pass, bounds included |

The figures are the median and the worst of the first play's trials, outside `crowd`.

| Event | Trials | Slowest write | Slowest wake-up |
|---|---|---|---|
| None | 150 | 155 / 372 | 169 / 255 |
| The log's leader is killed | 11 | 434 / 530 | 421 / 502 |
| It is paused or cut off | 22 | 459 / 590 | 373 / 493 |
| A store is killed | 8 | 505 / 617 | 181 / 423 |
| It is paused or cut off | 53 | 473 / 701 | 176 / 469 |
| A relay is killed | 4 | 209 / 421 | 182 / 197 |
| It is paused or cut off | 19 | 316 / 477 | 228 / 431 |
| A worker is killed | 11 | 191 / 273 | 193 / 197 |
| It is paused, behind HAProxy | 2 | 1,348 / 1,377 | 1,334 / 1,336 |
| Some of a node's links break | 52 | 288 / 748 | 182 / 753 |
| A store is cut off from all of seven relays | 2 | 1,515 / 1,762 | 170 / 172 |
| One node's round trips take 40 to 80 ms | 8 | 966 / 1,707 | 347 / 1,841 |
| Every node's do; writes have no bound | 2 | 2,653 / 2,756 | 1,487 / 1,537 |
| One disk is old, empty, damaged or full | 109 | 435 / 663 | 182 / 540 |
| A node is restarted with SIGTERM | 108 | 121 / 392 | 128 / 212 |
| A node is added, and another drained and removed | 4 | 180 / 236 | 172 / 214 |
| A backup is made | 6 | 91 / 245 | 73 / 144 |

A killed worker's devices were served elsewhere within 118 ms. A forced recovery held writes for up to 5.7 s. Seven power
cuts on loop devices lost nothing, on either build.

**The time bounds need cores to spare.** On a starved machine they are missed. The
[journal](fault-check.md) has such runs, and each bug that the check found.
