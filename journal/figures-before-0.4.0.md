# Figures from before 0.4.0

They are of release 0.2.0, but where a section names another build. [Performance](../docs/performance.md) has the current ones, and says what the words mean.

## A sixth of Tern

A sixth of Tern gives each node the target's load: 100,000 devices and about 57,000 deliveries a second. Its nodes are pinned to 20 of one
machine's 32 AMD EPYC cores, as [`fleet local`](../docs/fleet.md#on-one-machine) does it. These are single runs of an early build of 0.4.0, and each kept
every promise. Latency is that of the busiest rooms of up to 300 members. [The journal](one-schedule.md) has more runs.

| `--scale 0.167 --steps 1x60,1x480,1x60` | Goal | First minute | The next eight | Last minute |
|---|---|---|---|---|
| p50 and p99, ms | 25 and 60 | 22 and **61** | 21 and 54 | 21 and **70** |
| Busy cores | 2.9 | **4.7** | **4.6** | **4.5** |
| The stores' part | | 1.50 | 1.46 | 1.35 |

At twice the peak they were 32 and 88 ms, on 7.6 cores. **Four times is not held.** It had a p99 of 182 ms in a short run, and of 34 s in one of two minutes,
in which the host also held the machine back. Both took 13 cores, and the simulator was late in both.

| `--steps 1x120 --trials 1` | Goal | Measured |
|---|---|---|
| A merge deletes 20,000 members: p99 in rooms of up to 300, ms | 200 | 71 |
| The log's leader, a store or a relay dies: the slowest write, ms | 1,000 | 438, 506 and 83 |
| Two of twelve workers die: the slowest write, and the last device polls again, s | 2 and 2 | **3.0 and 3.0** |
| Everything restarts: the last device polls again, and the slowest write, s | 60 | 16 and 31, with the simulator late |

A modest load has been measured only [on a busy machine](pacing-by-writers.md#measured). There `mixed` on a default cluster has a lower median than on 0.3.0, and a higher p99.

## Since 0.2.0

The fixes of 0.3.0 cost a little. These are medians and ranges of three alternating runs of 10 s, on 32 AMD EPYC cores that ran nothing
else: `bench/run --against 6396c49 --seconds 10`, with `--cases` and `--rates` as in each row. The host held back the third run of 0.3.0, which gave the top of its ranges.

| | 0.3.0, at `0f44999` | 0.2.0 |
|---|---|---|
| `steady` at 3,500/s: CPU a delivery, µs | 26.6 (26.2–30.8) | 26.2 (26.0–26.3) |
| Its p50 and p99, ms | 11.5 (11.4–15.1) and 25 (24–31) | 10.2 (10.2–10.6) and 25 (24–26) |
| `pairs` at 18,000/s: CPU a delivery, µs | 181 (180–209) | 169 (167–170) |
| Its p50 and p99, ms | 19.2 (19.1–43.8) and 49 (47–120) | 17.2 (17.0–17.7) and 40 (36–42) |
| `mixed` on a cluster: p50 and p99, ms | 9.2 (9.1–11.7) and 19 (19–25) | 8.1 (7.5–8.8) and 17 (15–19) |
| `merge-netsplit`, on an earlier build of 0.3.0: the last answer starts, ms after the commit | 406 (340–416) | 324 (317–496) |

`taskset -c 2-31 halyard sim time crowded-merge --worker-cpus 0,1` brings 20,000 joins to 3,000 devices on two one-core workers. This is
one run of `0f44999` on the same machine. Each worker also has a device in another room. Release 0.2.0 did not finish in 130 s.

| | The last answer begins, ms (2,000 allowed) | Another room's p99 at the first worker, and at the second, ms (200 allowed) |
|---|---|---|
| One commit | 1,897, and **2,461** in a run on a busy machine | 70 and 121 |
| 400 commits | 472 | 33 and 38 |
| One commit, and the second worker is killed | 1,187 | 75 and 125 |
| 400 commits, and it is killed | 1,100 | 43 and 54 |

## One process on 8 cores

A `--release` build of `39a1853` with fsync on, over loopback, on a 32-core AMD EPYC virtual machine on a shared host. The
simulator had 8 other cores, and a cluster played on the remaining 16. Runs lasted 10 s, so they say little about a database
that has grown for hours. A figure is the median of three runs, with their range.

Runs alternated with those of 0.1.0 (`7bac71a`), played by the same simulator. The host stalled 0.1.0's third run, which had a
p99 of 146 ms in `steady`, so its column gives the other two. It also held back Halyard's second and third, a tenth as much or less.

| | Goal | Halyard | | 0.1.0 |
|---|---|---|---|---|
| **`steady`**: 3,500 messages/s, 170,000 deliveries/s | | | | |
| p50, ms | | 11.5 (10.5–17.2) | | 13.8, 13.6 |
| p99, ms | < 100 | 28 (28–45) | met | 29, 30 |
| CPU a delivery, writes included, µs | ≤ 40 | 26.1 (24.7–26.2) | met | 25.5, 24.5 |
| Deliveries a response | | 3.0 (2.8–3.4) | | 2.5, 2.4 |
| The process's peak memory, MiB | | 490 (482–496) | | 492, 485 |
| **`pairs`**: two-person rooms | | | | |
| The most events/s with p99 < 100 ms in every run † | ≥ 40,000 | 23,000 | **missed** | 18,000 |
| p99 at 18,000 events/s, ms | | 40 (38–52) | | 61, 67 |
| CPU a delivery at that rate, µs | | 170 (164–175) | | 191, 181 |
| p99 at 20,000, ms † | | 45 (41–52) | | 205, 75 |
| p99 at 23,000, ms † | | 53 (45–71) | | 212 in one run |
| p99 at 26,000, ms † | | 164 (115–2,081) | | |
| **`wake-10k`**: one write wakes 10,000 polls † | | | | |
| Last answer of ten wake-ups, ms | ≤ 75 | 65 (64–70) | met | 66, 51 |
| Memory a parked poll, KiB | ≤ 8 | 3.7 (3.7–4.5) | met | 2.9, 4.3 |
| The process's peak memory, MiB | | 336 (326–337) | | 277, 294 |
| **`initial-sync`**: 200 rooms, warm, beside 500 messages/s | | | | |
| Median, ms | ≤ 8 | 7.5 (6.4–8.2) | met in two runs | 6.9, 7.0 |
| The process's peak memory, MiB | | 256 (255–257) | | 204, 206 |

† Alone on the machine, with the simulator on 24 cores.

- No run in this table or the next broke a promise.
- Memory a poll is the growth of the process, caches included and the kernel's sockets not.
- CPU bounds `pairs`. At 26,000 events/s it takes up to 7.4 of its 8 cores, and writes queue in the simulator.

## A default cluster on 8 cores

The method is the same, with runs of 15 to 30 s. `mixed` has four other writes to each event, in every dialect.

| | Goal | Halyard | | 0.1.0 |
|---|---|---|---|---|
| **`mixed`** | | | | |
| Messages: p50, ms | | 7.7 (7.6–10.4) | | 9.7, 9.7 |
| Messages: p99, ms | | 17 (17–27) | | 20, 18 |
| To-device messages: p99, ms | | 14 (14–23) | | 17, 16 |
| Typing, receipts, markers and keys: p99, ms | | 287 (285–289) | | 289, 287 |
| Cores used | | 4.9 (4.9–5.0) | | 4.9, 4.7 |
| Peak memory of all nodes, MiB | | 1,303 (1,298–1,306) | | 1,144, 1,136 |
| **`merge-wipe`**: one event deletes 20,000 of 80,000 members | | | | |
| Last response starts, from the commit, ms | ≤ 2,000 | 142 (137–190) | met | 157, 144 |
| The same, from sending the event | | 872 (811–971) | | 872, 954 |
| Other rooms' p99, ms | ≤ 200 | 14 (12–35) | met | 13, 14 |
| **`merge-netsplit`**: a branch of 20,000 joins arrives | | | | |
| Last response starts, from the commit, ms | ≤ 2,000 | 416 (338–473) | met | 451, 354 |
| The same, from sending its tip | | 2,900 (2,867–3,817) | | 3,326, 2,802 |
| Other rooms' p99, ms | ≤ 200 | 23 (19–39) | met | 53, 22 |
| **`tips-500`**: 500 tips against one | | | | |
| Median delivery, the write included | ≤ 1.1× | 1.10× (1.098–1.103) | at the limit | 1.11×, 1.14× |
| A remote message is accepted later by, ms | ≤ 10 | 0.5 (0.4–0.6) | met | 0.7, 0.7 |
| A state event is accepted later by, ms | ≤ 50 | 3.1 (2.3–3.3) | met | 6.7, 7.5 |

The merges and `tips-500` also peak at 8 to 12% more memory than on 0.1.0.

## What the parts cost

Each was measured on an earlier build, with the change that its link describes.

| | Goal | Measured | | Method |
|---|---|---|---|---|
| [The stores' CPU for a commit](one-sync-for-each-beat.md#the-build), µs | ≤ 300 | 364 (361–403); 342 (333–356) with `--profile dist` | **missed** | Three stores of one core on a quiet machine, at 520 commits/s each of `workloads/commits.toml`; a young database; three runs |
| [A message's median when fsync takes 5 ms](one-sync-for-each-beat.md#what-is-left), ms | ≤ 25 | 23.3 (22.3–23.8) | met | A default cluster at 200 messages/s; three runs |
| [An idle default cluster](quiet-groups.md#measured), share of a core | ≤ 3% | 8.3% (8.0–8.5) | **missed** | All its nodes together, on four cores of a busy machine; three runs |
| [A worker's CPU for a response](a-short-way-to-answer.md), with its share of writes and the feed, µs | ≤ 30 | 54 (53–56); a bare long poll takes 15 | **missed** | Three of twelve one-core workers on a quiet machine, over loopback, in one play of a sixth of Tern; 8,300 polls and 4,200 responses/s each |

With 120,000 accounts, just after a restart and on a busy machine, a commit cost about 900 µs.

## Other cases

Medians of three runs in turn with 0.1.0, on 16 of a machine's 32 cores while other cases used the rest. **Bold figures are worse than
0.1.0's, and we have not found why.**

| | Halyard | 0.1.0 |
|---|---|---|
| `hot-room`: p99 at 394,000 deliveries/s, ms | 50 | 63 |
| `steady-federated`: p99, ms | 49 | 52 |
| `many-workers`: p99, ms | **71** | 57 |
| `old-tokens`: 2,000 rooms, of which few changed; warm, ms | **4.6** | 3.1 |
| All changed; warm and cold, ms | **264, 921** | 201, 273 |
| An initial sync, cold, ms | **955** | 396 |
| `backlog`: events/s into one room, and into 50 | 2,500, 1,500 | 2,000, 1,100 |
| `huge-room`: the first join, ms | 960 | 921 |
| The sync after it, ms | **24** | 14 |
| Many joins at once, a second | **3,000** | 3,600 |
| `slow-readers`: a bystander's median message, ms | 7.6 | 7.9 |
| `beyond-memory`: writes/s in the last quarter | 4,800 | 4,200 |
| An old event, and 100 old messages, ms | **2.9, 25** | 2.0, 21 |

In one run of `wake-200k` on a busy machine, three wake-ups of 200,000 polls had a p99 of 569 ms and ended within 909, with a worker killed during the third.
It has not been run in turn with 0.1.0, whose last answer took 481 ms on a quiet machine. Its room takes about 105 s to fill, which is as long as 0.1.0's whole run.

`restart`, `many-rooms`, 5,000 tips and rates of `steady` above 3,500 were [last measured on 0.1.0](figures-of-0.1.0.md).
