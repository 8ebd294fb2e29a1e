# Figures of 0.4.0 and 0.5.0

These are the measurements that the manual held up to release 0.5.0, with their methods. [Performance](../docs/performance.md) has the current ones.

A sixth of Tern, or 100,000 devices and 57,500 deliveries a second, takes about 4 cores at a p99 of 48 ms. A section that names no build is of
release 0.2.0 or later, and was not repeated on the final code. [Earlier figures](figures-before-0.4.0.md) cover further cases.

A **delivery** is one message reaching one device. Several can share one response. Latency runs from a write's scheduled
time until the device holds the whole response. The simulator checks every delivery for loss, doubling and
order, and a share of the responses in full.

The latencies here are those of messages. Typing and receipts in rooms of over two members
[may wait up to 1 s](letting-typing-wait.md), so that they share responses.

## A sixth of Tern

A sixth of Tern gives each node the target's load. Its nodes are pinned to 20 of one machine's 32 AMD EPYC cores, by `fleet local` with
`--scale 0.167 --steps 1x180,4x120`. Latency is that of the busiest rooms of up to 300 members. These are three runs of a plain `--release` build of 0.4.0, at `4de0cd02`,
in turn with 0.2.0 under the same simulator. **The guided build of the package has not been compared with it.**

| | Goal | 0.4.0 | | 0.2.0 |
|---|---|---|---|---|
| **The peak for three minutes:** 57,500 deliveries/s | | | | |
| p50, ms | 25 | 21, 22, 22 | met | 50 †, 36, 57 |
| p99, ms | 60 | 48, 48, 50 | met | 322 †, 61, 88 |
| p99 in the slowest group of such rooms, ms | | 68, 54, 62 | | 561 †, 61, 95 |
| Busy cores | 2.9 | 3.99, 4.13, 4.40 | **missed** | 5.94 †, 4.98, 4.42 |
| The largest worker, MiB | | 476, 474, 473 | | 474, 470, 472 |
| **Then four times that for two minutes:** 220,000 deliveries/s | | | | |
| p50, ms | | 81, 78, 108 ‡ | | |
| p99, ms | 100 | 154, 182, 201 ‡ | **missed** | |
| p99 in the slowest group, ms | | 393, 827, 618 ‡ | | |
| Busy cores | 9 | 11.7, 11.5, 11.8 ‡ | **missed** | |
| The largest worker, MiB | | 537, 532, 526 ‡ | | |

† The host held the machine back. It did so a tenth as much in the third run of 0.4.0.
‡ We stopped this run within the first minute of that load, so it had no closing comparison. The other five kept every promise.

At four times the peak the simulator was itself late, by 19 to 34 ms at p99.

One run of `0c94d85f` held the peak for ten minutes on another machine, and kept every promise. In its first minute, the next eight and the last, the p99 was 67, 61 and 59 ms,
on 5.7, 5.2 and 5.3 cores. The largest worker had 468, 505 and 507 MiB, where the goal is 512.

These goals have only single runs, of earlier builds of 0.4.0:

| | Goal | Measured | |
|---|---|---|---|
| [Round trips of 2 ms between nodes](one-schedule.md#measured), on a trial build: p99, ms | 80 | 61 | met |
| `--shared-cores` against pinned nodes: CPU | 1.15× | 1.20× | **missed** |

The trials ran twice on `0c94d85f`, with `--trials 1`, and kept every promise. The host was noisy in the first.

| | Goal | Measured | |
|---|---|---|---|
| A merge deletes 20,000 members: p99 in the slowest group, ms | 200 | 260, 67 | **missed** once |
| The log's leader, a store or a relay dies: the slowest write, ms | 1,000 | 510, 541 | met |
| Two of twelve workers die: the slowest write, s | 2 | 2.26, 2.25 | **missed** |
| The last of their devices polls again, s | 2 | 2.33, 2.29 | **missed** |
| Everything restarts: the last device polls again, s | 60 | 17, 16 | met |

## One process, and a default cluster

Single runs of 6 to 8 s of a plain build of 0.4.0 from shortly before that one, with fsync on. The server had 8 cores of the same kind of machine, and the simulator the rest.
Such short runs say little about a database that has grown. [The journal](cores-to-spare.md) has 0.3.0 beside them.

| | Goal | Measured | | CPU a delivery, µs |
|---|---|---|---|---|
| **`halyard serve`** | | | | |
| `steady`, at 170,000 deliveries/s: p50, p99, ms | p99 < 100 | 5.6, 19 | met | 31 |
| `pairs`, in two-person rooms, at 18,000 events/s | p99 < 100 at 40,000 | 16, 117 | **missed** | 204 |
| At 23,000, where its cores are full | | 342, 889 | | 179 |
| `old-tokens`, 2,000 rooms, in two runs: few changed, warm, ms | | 2, 3 | | |
| All changed, cold, ms | 273 | 226, 261 | met | |
| An initial sync, cold, ms | 396 | 176, 247 | met | |
| **A cluster** | | | | |
| `mixed`, with four other writes to each event: p50, p99, ms | | 6.4, 14 | | 191 |
| `bridge`, with a fifth of its users, on 24 cores: 20,000 events/s reach it with a p50 and p99 of, ms | p99 100 | 75, 131 | **missed** | |

Merges, 500 tips, mass wake-ups and the other cases of `bench/run` were [last measured on earlier releases](figures-before-0.4.0.md).

## What the parts cost

The first two rows are of the three runs of Tern's peak. The last is three windows of 5 s, with one cluster of each build side by side on that machine.

| | Goal | 0.4.0 | | 0.2.0 |
|---|---|---|---|---|
| [A worker's CPU for a response](pickups-and-batches.md), with its share of writes and the feed, µs. A bare long poll takes 15 | 30 | 50, 51, 54 | **missed** | 75 †, 63, 58 |
| [The stores' CPU for a commit](a-flat-profile.md), µs. It is about 300 at four times the peak | 300 | 435, 457, 488 | **missed** | 569 †, 435, 416 |
| [An idle default cluster](quiet-groups.md), % of a core | 3 | 8.5, 8.1, 8.1 | **missed** | 12.0, 11.7, 11.3 |

## Sliding sync

`bench/sliding.py` against `halyard serve`, on the same kind of machine, with Element X's request.

| | Goal | Halyard | |
|---|---|---|---|
| **8,000 polls in one room**, on `c633058`: three servers of 4 cores for each dialect, all at once | | | |
| Memory a parked poll, KiB | ≤ 1.5× `/sync`'s 2.0 (1.9–2.0) | 2.2 (2.2–2.4) | met |
| CPU a delivery, µs | ≤ 1.5× `/sync`'s 59 (58–59) | 72 (70–83) | met |
| **The first 20 rooms of an account in 20,000**, on an earlier build: 8 cores, five restarts | | | |
| The first request after a restart, with the files in the kernel's cache, ms | ≤ 200 | 107 (102–114) | met |
| The next 20: median, ms | ≤ 20 | 2.4 (2.0–2.8) | met |

The first request on the server that had just made the rooms took 191 ms. On a busy machine a cold one can take a second.
[The journal](a-connection-in-its-pos.md#measured) has further runs, and Synapse's at 1,000 rooms.

## Busy neighbours

What a scripted case costs other users, whose p99 should stay within 200 ms. Each figure is one run
of an earlier build, as a cluster on 8 cores with its simulator on 8 more, while another case played on the other 16. Rate limits were off.

| Case | Others' p99, ms | At ten times the size | Workers' memory then, MiB | The case itself then |
|---|---|---|---|---|
| `mass-ban` | 27 | 38 | 1,306 in four | 9,000 bans are told in 4 s |
| `returning` | 45 | 61 | 2,049 in four | 2,200 devices/s |
| `newcomers` | 26 | 33 | 639 in four | 1,100 joins/s |
| `join-flood` | 25 | 31 | 1,975 in four | 500 joins/s |
| `large-messages` | 15 | 93 | 3,220 in all ten nodes | p99 141 ms at 91,000 deliveries/s |
| `neighbours`, its worst flood | 29 | 46 | 477 in two | |
| `backlog` | 16 | 17 | 386 in two | 2,000 events/s over 50 rooms, and more into one |
| `mixed-transactions` | 10 | 9 | 169 in two | A transaction takes 5 ms, and a local message 3 |
| `store-outage` | 11 | 41 | 265 in two | The worker is healthy after 0.5 s |
| `log-outage` | 11 | 35 | 251 in two | |
| `pushers` | 23 | 61 | 551 in two | 20,000 pushes/s, at p99 287 ms |

The outages are timed from after the restart, for those whose partitions are up. [The journal](neighbours-at-two-sizes.md)
says what the cases leave out.

## A room of 2,000 servers

`halyard sim time many-servers`, with one log node, store and worker on two cores of a busy machine. Half of the servers are dead or slow
until they return, about 500 events behind. Each figure is the worst of three runs. The peers speak plain HTTP on loopback, so TLS and discovery are left out.

| Messages a second | 1 | 10 | 40 | 1, while 1,000 servers return |
|---|---|---|---|---|
| Until a live server has an event: median and worst, ms | 61, 152 | 222, 547 | 237, 623 | 104, 360 |
| A bystander's p99, ms | 118 | 94 | 110 | 42 |
| The worker's memory, MiB | 223 | 231 | 258 | 277 |

All have caught up within 9 s. In one run with 5,000 servers, the worst wait was 0.8 s, except at 40 messages a second, where it was 2.8.
A worker needs an open file for each server that it sends to, and only 1,500 are kept from clients.

## Against Synapse

Synapse 1.167.1 ran as one process on PostgreSQL 15, with fsync on, on the same workloads. Its CPU and memory leave out
PostgreSQL's. Its speed varied up to fivefold between machines of one kind, so the ratios set **Synapse's best run on any
machine** against [the medians of 0.2.0](figures-before-0.4.0.md#one-process-on-8-cores). The two did not run side by side, and Synapse with workers was not measured.

| | Synapse's best | Halyard is better by |
|---|---|---|
| `steady`: deliveries/s, with Synapse falling behind | 556 | 300× |
| CPU a delivery at those rates, µs | 2,006 | 77× |
| `pairs`: events/s, with Synapse at p99 < 2 s and Halyard at 23,000 | 40 | 570× |
| `wake-10k`: last answer of one wake-up, s | 22 | 300× |
| `wake-10k`: memory a parked poll, KiB | 63 | 17× |
| `initial-sync`: median beside 10 messages/s, ms | 786 | 100× |

## Copies

`bench/copies.py`: three one-core stores with about 670 MiB each, under 400 writes a second. The goal is twice the usual p99, which a backup just
reaches and **a rebuild misses**. Each part is one run, and the archive is a folder.

| During | Takes, s | A write's p99, ms | The stores' CPU a write, ms |
|---|---|---|---|
| **On six cores of a quiet AMD EPYC** | | | |
| Nothing | | 4.3 to 5.3 | 2.0 to 2.2 |
| `halyard admin backup`, to the stores' disk | 4.1 | 9.7 | 3.7 |
| The rebuild of a wiped store | 8.1 | **12.5** | 2.8 |
| **On four cores of a busy machine** | | | |
| Nothing | | 29 to 32 | 2.7 |
| The archive's bases | 7.0 | 33 | 3.6 |
| Archiving between bases | | 39 | 2.7 |

One store is restored from that archive in 2.9 s. On the busy machine the backup command shares the sync node's one core, and four backups had p99s of 29, 32, 63 and 245 ms.

## Ageing

`halyard sim time ageing`, once, with `serve` on 12 cores of an AMD EPYC with 128 GiB. The goal is 1.2 times the first figure. Another benchmark
shared the disk while the middle column was taken.

| Messages, millions | 1 | 3 | 10 | Growth |
|---|---|---|---|---|
| CPU for one of 2,000 messages a second, µs | 617 | 679 | 632 | 1.02 |
| Its p50 and p99, ms | 10, 20 | 18, 33 | 17, 30 | **1.75, 1.5** |
| A cold initial sync of 30 rooms, median, ms | 17 | 28 | 27 | **1.6** |
| Memory after a restart and those syncs, MiB | 609 | 672 | 798 | **1.3** |
| Memory while writing, GiB. The caches may take 48 there | 1.6 | 3.8 | 12.7 | **8** |
| Disk, GiB | 2.9 | 7.1 | 17.3 | |
| A start after a crash, s | 0.6 | 0.7 | 1.2 | |

## Zones

A sixth of Tern at its peak, in three zones on 20 cores of an AMD EPYC, once. Each zone was away for 30 s, and every promise was kept.
The times are for messages in rooms of up to 300, except that the first covers all.

| A zone is | Killed | Cut off | Paused | Goal |
|---|---|---|---|---|
| The slowest delivery, s | 1.9 | **3.9** | **4.6** | 2 |
| The p99 from 10 s on; in the slowest group of rooms, ms | 60; 73 | 71; 75 | 112; **210** | 200 |
| The p99 in the 30 s after its return, ms | 90 | 502 | 453 | |

A load balancer needs up to 1.25 s to notice a silent worker. The simulators, which then move 33,000 devices, were up to 1.1 s late.

## Many machines

**The goal is missed.** It is the peak of `workloads/tern.toml`, for 600,000 devices, at a p99 of 100 ms on 120 one-core machines.
They carry that peak for ten minutes, but at a p99 of 2.5 s. No run was made on 1,000 machines.

This is one run of `fleet` on virtual machines of one core and 4 GiB: 3 log nodes, 10 relays, 33 stores and 74 workers, with a
guided build of `6a5d5a6d` and fsync on. Their speed varied threefold, and the quickest were made log nodes and stores. Traffic goes through a tunnel on the same core.
So they were two thirds busy at the peak, though Halyard took 29 of their cores. Each worker's clients come from one or two machines, as they do behind load balancers.

| | Deliveries/s | p50, p99, ms | Slowest write, s | The last device polls again, s | Prompt broke |
|---|---|---|---|---|---|
| The peak, for ten minutes | 378,000 | 131, **2,540** | 40 | | 984 times |
| A merge deletes 20,000 members | 370,000 | 189, 5,964 | 23 | | 213 |
| 200,000 polls wake, at a p99 of 2.2 s | 396,000 | 122, 5,308 | 20 | | 380 |
| The log's leader, a store and a relay die | 375,000 to 388,000 | 86 to 108, 1,524 to 3,817 | 8, 9 and 16 | | 0 |
| A tenth of the workers die | 357,000 | 293, 4,424 | 53 | 60, and 99% within 4.7 | 5 |
| Everything restarts | 98,000 | 49,021, 120,062 | 154 | 100 | 590, until the end |

Every other promise was kept, and all 600,400 devices were compared at the end. The simulators were seconds late in the merge, the wake-up and the restart.
Two [earlier runs](tern-on-machines-again.md) also broke Prompt. The first had a p99 of 311 ms for a minute, and then collapsed, for causes that are mended.

## Tern, lived in

**The goal is missed.** `workloads/tern-lived-in.toml` ran on 30 such machines of four cores, in three zones 2 ms apart, with a plain build of `75fff0e0`.
It had all the devices and traffic, but ten rooms for each account and one minute of history. Each column is one play.

| | Goal | A zone loses power at 0.4 of the peak | At the peak |
|---|---|---|---|
| Before, at half the peak: p50 and p99, ms | | 85, 272 | 92, 242 |
| Before, at the peak, on machines 85% busy | p99 100 | 242, **2,998** | 360, **5,079** |
| The last device polls again, s | 2 | **123** | **Over 180** |
| p99 while the zone is away, s | 0.2 | **47** | **156** |
| Devices compared at the end | | All | 95.4% |
| Promises reported broken | None | **Prompt** 6,421 times, **Durable** once | **Prompt** 13,589 times, **Fresh** six, **Durable** once |

Durable concerns one pusher that was still minutes behind when the judge gave up, and Fresh concerns typing notices that had probably run out.
Both explanations are [inferred](losing-a-zone-on-machines.md#all-120-cores).

## Failures on 15 machines

Each is the worst delay during one event, in ms, as a range over its trials. The slowest write may be a remote server's,
whose parents must be fetched. Typing and receipts are left out, since they wait on purpose.

These are of release 0.1.0. The method is one run of `check record --pace 2 --crowd 300`, with 321 devices and fsync on, on 15 one-core AMD EPYC virtual
machines: 3 log nodes, 4 stores, 5 relays, 2 workers and the client. Each failure lasts 2 to 7 s. Such machines vary in
speed by up to a factor of two.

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

**The time bounds need cores to spare.** On a starved machine they are missed.

## A move from Synapse

`tests/.venv/bin/python bench/move.py target/release/halyard` generates a Synapse, and moves it into `cluster up` with three copies, while it takes messages. A tenth
of the events are state, and each device has 50 one-time keys. PostgreSQL, Synapse, all nodes and the importer share the cores. The database fits in memory. The figures are of release 0.4.0.

| | 16 cores, one run | 4 cores (`--scale 0.25`), two runs |
|---|---|---|
| Events, rooms and devices | 2,000,000, 20,000 and 50,000 | 500,000, 5,000 and 12,500 |
| The first pass | 96 s: 20,800 events/s | 51 s: 9,700 events/s |
| The importer's memory | 463 MiB | 181 to 321 MiB |
| The last pass | 11 s | 7 to 11 s |

One room's events go one after another, at about 6,000 a second. The last pass reads every account and every room's state, so it grows with the server.

One worker gave all 50,000 devices their resets in 72 s and 1.0 GiB, on four cores, in one run. Those rooms had the full size's members, but no messages or
encryption. The devices loaded members lazily, and one in fifty had a token from before all history. In encrypted rooms every client also fetches its
partners' keys again.

## Bridges

`halyard sim time bridge --scale 0.1` has 10,000 users write 2,000 messages a second. With a cluster and the simulator on four cores of a busy machine, two runs
of 0.4.0 had them at the bridge after a median of 61 and 67 ms, and a p99 of 160 and 145. After an outage it caught up at 56,000 and 47,000 events a second. The goal,
ten times that size at a p99 of 100 ms, has not been measured. Since 0.4.0, an event can wait for one more write.

Polls and messages read the stores no more for a bridge. A thousandth of Tern made 0.097 reads for each delivery with expiring tokens and a bridge in every
room, and 0.102 without. Sending to the bridge took another 0.096, mostly one read for each transaction and partition with news.
`cargo nextest run --workspace --test steady_costs --run-ignored only --no-capture` counts them.

## Search

```sh
cargo build --release && tests/.venv/bin/python bench/search.py 2000000 --searches 100
```

That fills one `halyard serve` with messages of 2 to 24 words in 1,000 rooms, and makes Element Web's request, one at a time. The busiest room has 13% of the messages, and is among the 30.
These are single runs on 4 cores of an AMD EPYC that was busy with other work, with the data in memory and before searches had their low priority, so they are rough.

| Rooms | Term | 10,000 messages: p50, p99 in ms | 2 million: p50, p99 |
|---|---|---|---|
| The busiest | One of the ten commonest words | 7, 23 | 18, 49 |
| | A word of rank 100 to 10,000 | 2, 6 | 11, 20 |
| 30 | One of the ten commonest words | 11, 17 | 28, 52 |
| | The same, by rank | 14, 29 | 24, 44 |
| | A word of rank 100 to 10,000 | 5, 9 | 18, 30 |
| | Two words | 5, 10 | 15, 25 |
| All 1,000 | One of the ten commonest words | 71, 101 | 146, 233 |
| | A word of rank 100 to 10,000 | 50, 65 | 111, 149 |

The goal is a p99 of 200 ms in ten million messages. That size has not been run, nor has Synapse. A search of all 1,000 rooms for a common word misses it already.

Indexing took about 33 µs of CPU and 78 bytes of disk for each message, on each store that has the partition. With no index yet, the first search of the 30 rooms was
answered after 15 s and 23 s in two runs, and that of all rooms after a further 33 s and 48 s.

## An upgrade under load

`tests/run upgrade --timed` plays 1,200 devices, 375 writes/s and 47,000 deliveries/s. In three runs, with the nodes and the simulator on four cores of a busy machine, the slowest write or delivery took 1.2, 1.3 and 1.5 s.

## Setting up lived-in Tern

| A sixth of it, with `--age 60` | Seconds | Stores' CPU, s | Workers' CPU, s |
|---|---|---|---|
| Accounts and rooms, once | 175 | 3,720 | 660 |
| Each minute of age, once | 7 | 135 | 30 |
| The devices' tokens, once | 158 | 3,180 | 1,340 |
| Their return, before each play | 25 | 210 | 90 |

That is one run of `fleet local` on 32 cores of an AMD EPYC, where each of nine stores took 2.3 to 2.8 GB of disk. Give stores as many cores as workers.
Its peak took 9.5 cores, with a p99 of 59 ms. After a whole restart, devices took 73 s to poll again, and Prompt was broken 44 times.

## How endpoints' times grow

Every client endpoint is timed on a small account and room (5 rooms, 5 members) and on a large one (5,000 encrypted
rooms, one of them with 80,000 local members).

```sh
cargo build --release && tests/run clients -k endpoint     # the second installs what the script needs
tests/.venv/bin/python tests/clients/time_endpoints.py --rounds 3
```

The figures are medians of three for release 0.1.0, from one log, one store and one sync node. They had 10 cores of a
32-core AMD EPYC machine that was busy with other work. Read them for their growth, not as best
times. The script prints every call, and marks one if its time grew over three times as much as its response, and by
more than 10 ms.

| Call | Small, ms | Large, ms | Small, bytes | Large, bytes | |
|---|---|---|---|---|---|
| `GET /sync` initial, lazy | 2.9 | 154.8 | 20,344 | 11,414,434 |  |
| `GET /joined_rooms` | 3.8 | 28.0 | 253 | 235,018 |  |
| `POST /keys/upload` a new identity | 14.1 | 540.5 | 47 | 47 | grows |
| `PUT /rooms/{roomId}/send/{eventType}/{txnId}` | 6.8 | 5.9 | 59 | 59 |  |
| `GET /rooms/{roomId}/messages` | 4.6 | 4.5 | 5,092 | 5,092 |  |
| `GET /rooms/{roomId}/state` | 3.7 | 1166.5 | 4,440 | 25,842,825 |  |
| `GET /rooms/{roomId}/members` | 3.0 | 1044.1 | 2,049 | 25,840,434 |  |
| `GET /rooms/{roomId}/joined_members` | 2.9 | 822.6 | 300 | 4,720,005 |  |
| `POST /rooms/{roomId}/join` | 7.1 | 7.9 | 58 | 58 |  |
| `GET /sync` a join, lazy | 6.7 | 896.8 | 8,494 | 2,168,363 |  |
| `GET /sync` initial, one room, all members | 2.9 | 1076.7 | 11,509 | 21,290,183 |  |
| `GET /sync` a leave | 1.7 | 2.9 | 1,139 | 2,161,004 |  |
| `GET /sync` after this tour | 6.1 | 32.9 | 12,722 | 13,019 | grows |
| `GET /sync` after this tour use_state_after | 3.0 | 20.2 | 14,823 | 15,120 | grows |
| `GET /sync` after this tour org.matrix.msc4222.use_state_after | 2.8 | 19.9 | 14,861 | 15,158 | grows |
| `GET /keys/changes` | 3.4 | 12.2 | 78 | 78 |  |
| `GET /sync` one message | 1.6 | 2.5 | 959 | 959 |  |

Of the other 91 calls, the 6 that hash a password took 28 to 55 ms on the large account, and the rest at most 12 ms.

A new device identity is the one write whose cost outgrows its answer: it makes a commit in each of the account's
encrypted rooms, and is answered when all are done. Deleting or renaming a device that has keys, and new cross-signing
keys or signatures, take the same path. The marked syncs span such a change, so 5,000 rooms have a commit in their range.

### Media, threads, finding things and pushers

These are medians of three for release 0.2.0, on a machine of that kind that ran nothing else. The large account's 5,000 rooms are all in the
directory, 999 of them are in its space, and the large room has as many threads. The file is a PNG of 860×440 pixels, kept in a
folder. The pusher's account is in no room. `…` is `/_matrix/federation/v1`, asked by another server.

| Call | Small, ms | Large, ms | Small, bytes | Large, bytes | |
|---|---|---|---|---|---|
| `POST /_matrix/media/v3/upload` | 4.4 | 4.3 | 67 | 67 | |
| `GET /v1/media/download/{serverName}/{mediaId}` | 1.1 | 1.5 | 35,293 | 35,293 | |
| The same with `/{fileName}` | 1.0 | 1.1 | 35,293 | 35,293 | |
| `GET /v1/media/thumbnail/{serverName}/{mediaId}`, the first time | 18.4 | 14.2 | 7,363 | 7,363 | |
| The same again | 1.5 | 1.5 | 7,363 | 7,363 | |
| `GET …/media/download/{mediaId}` | 2.3 | 1.5 | 35,518 | 35,518 | |
| `GET …/media/thumbnail/{mediaId}`, the first time | 14.1 | 12.6 | 2,635 | 2,635 | |
| The same for a stored, larger one | 1.7 | 1.5 | 7,570 | 7,570 | |
| `GET /v1/media/config` | 0.8 | 1.0 | 26 | 26 | |
| `GET /_matrix/media/v3/config` | 1.0 | 0.9 | 26 | 26 | |
| `GET /.well-known/matrix/client` | 0.5 | 0.5 | 50 | 50 | |
| `GET /.well-known/matrix/server` | 0.4 | 0.5 | 29 | 29 | |
| `GET /v1/rooms/{roomId}/threads` | 2.9 | 6.5 | 3,884 | 15,113 | |
| `POST /user_directory/search` | 2.9 | 124.7 | 91 | 90 | grows |
| `PUT /directory/list/room/{roomId}` | 4.4 | 5.9 | 2 | 2 | |
| `GET /directory/list/room/{roomId}` | 1.6 | 1.3 | 23 | 23 | |
| `GET /publicRooms` | 2.2 | 24.6 | 620 | 14,791 | |
| `POST /publicRooms`, with a term that one room has | 3.0 | 46.1 | 188 | 195 | grows |
| `GET /v1/room_summary/{roomIdOrAlias}` | 2.2 | 2.7 | 222 | 226 | |
| `GET /v1/rooms/{roomId}/hierarchy`, its first page | 3.0 | 31.7 | 1,418 | 207,929 | |
| Its last page | 2.4 | 149.7 | 1,418 | 22,211 | grows |
| `GET …/hierarchy/{roomId}` | 3.3 | 34.5 | 1,395 | 196,091 | |
| `POST /rooms/{roomId}/upgrade` | 16.1 | 127.4 | 67 | 67 | grows |
| `POST /pushers/set` | 4.4 | 5.7 | 2 | 2 | |
| `GET /pushers` | 2.7 | 2.0 | 190 | 190 | |
| `POST /pushers/set`, a deletion | 2.8 | 3.1 | 2 | 2 | |

The search of people reads the members of the account's rooms, and stops at 20,000. Each page of the directory
ranks all listed rooms. Each page of a space walks from the top, through 1,000 rooms at most. An upgrade looks through the room's memberships for
bans. Sliding sync is timed apart.
