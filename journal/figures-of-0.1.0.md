# The figures of 0.1.0

This was the manual's page on performance in 0.1.0. [Today's figures](../docs/performance.md) replace it.

On 8 cores, `halyard serve` makes 170,000 deliveries/s with a p99 of 29 ms, at 28 µs of CPU each, and holds a parked poll
in 3.9 KiB. Of the six goals for one process, four are met, one is met in two runs of three, and one is missed by a tenth.

A **delivery** is one message reaching one device. Several can share one response, and the tables say how many do. Latency
runs from a write's scheduled time until the device holds the whole response. [The simulator](../docs/simulator.md) checks every
delivery for loss, doubling and order, and a share of the responses in full. No run in the tables broke a promise.

**Typing and receipts in rooms of over 20 members [may wait up to 500 ms](letting-typing-wait.md)**, so that
they share responses. The latencies here are those of messages, unless they say otherwise.

In the next three sections, unless noted, the server is commit `f91b75c`, a release build with fsync on, over loopback. The
machine was a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. A figure is the median of three
runs, with their range. Runs with a steady rate lasted 10 to 30 s, so they say little about a database that has grown for
hours.

## One process on 8 cores

The simulator had the other 24 cores. Runs alternated with those of [the baseline](baseline.md), commit `1905d02`.

| | Goal | Halyard | | Baseline | Against the baseline |
|---|---|---|---|---|---|
| `steady`: p99 at 170,000 deliveries/s, ms | < 100 | 29 (29–37) | met | 73 (63–86) | 2.5× lower |
| `steady`: server CPU a delivery, µs | ≤ 40 | 27.6 (25.5–28.0) | met | 33.9 (33.9–34.7) | 1.2× lower |
| `wake-10k`: last answer of ten wake-ups, ms | ≤ 75 | 68 (65–72) | met | 118 (107–121) | 1.7× lower |
| `pairs`: events/s at p99 < 100 ms | ≥ 20,000 | 18,000 | **missed** | under 5,000 | over 3.6× |
| `wake-10k`: memory a parked poll, KiB | ≤ 8 | 3.9 (3.3–3.9) | met | 24.0 (24.0–24.2) | 6.2× lower |
| `initial-sync`: 200 rooms, warm, median ms | ≤ 8 | 7.6 (7.2–8.2) | met in two runs | 9.0 (8.6–10.2) | 1.2× lower |

- CPU includes the writes.
- Memory is the growth of the process, caches included and the kernel's sockets not. Below 10,000 devices it is noise.
- In `wake-10k` each delivery has a response to itself, and the median one takes 37 ms (36–41). The margin is thin: in ten
  runs of two slightly earlier builds, the last answer twice took over 75 ms, and 79 at worst.
- What bounds these is in the journal, for [reads](where-a-delivery-spends-its-time.md) and
  [writes](the-write-path.md).

### Latency against load

![p99 against load for Halyard, the baseline and Synapse](latency-of-0.1.0.png)

| Case | Messages/s | Deliveries/s | Deliveries a response | p50, ms | p99, ms | CPU a delivery, µs |
|---|---|---|---|---|---|---|
| `steady` | 3,500 | 170,000 | 2.5 | 15 (14–16) | 29 (29–37) | 27.6 (25.5–28.0) |
| | 7,000 | 340,000 | 4.3 | 20 (18–22) | 43 (37–44) | 17.6 (16.7–18.0) |
| | 10,000 | 486,000 | 6.3 | 27 (24–28) | 52 (51–58) | 13.7 (13.1–13.8) |
| on the baseline | 3,500 | 170,000 | 2.2 | 17 (16–21) | 73 (63–86) | 33.9 (33.9–34.7) |
| `steady-federated` | 3,500 | 170,000 | 2.4 | 14 (14–14) | 28 (27–28) | 28.1 (27.6–29.2) |
| `pairs` | 5,000 | 10,000 | 1.0 | 10 (10–10) | 25 (23–28) | 284 (270–293) |
| | 16,000 | 31,900 | 1.0 | 21 (17–21) | 54 (43–55) | 198 (189–201) |
| | 18,000 | 35,900 | 1.0 | 25 (21–26) | 59 (52–62) | 187 (181–189) |
| | 20,000 | 39,900 | 1.1 | 37 (29–40) | 121 (74–174) | 184 (175–188) |
| on the baseline | 5,000 | 10,000 | 1.0 | 10 (8–10) | 117 (88–174) | 393 (376–396) |

The highest rates that held a p99 under 100 ms in every run are **486,000 deliveries/s** in `steady`, the highest tried, and
**18,000 events/s** in `pairs`. Beyond 170,000, `steady` gains mostly by sharing responses. At 20,000, `pairs` takes 7.0 to
7.4 of its 8 cores, and [in other runs](the-write-path.md#ruling-out-the-simulator) its p99 reached 614 ms.

The simulator was not the limit. It used at most 5.2 of its 24 cores, and its own tasks started at most 8.2 ms late at p99,
or 4.5 ms in `pairs`. Writes met its cap on unanswered ones, 100 ms' worth, only in the two runs at 20,000 that missed.

`steady-federated` also sends the larger rooms' messages to up to 33 of 39 remote servers, which get them with a p99 of
87 ms. Its throughput, latency and CPU are within 10% of `steady`'s. The two were not compared at saturation.

### Against Synapse

Synapse 1.167.1 ran as one process on PostgreSQL 15, with fsync on, played by the same simulator. Its CPU and memory leave
out PostgreSQL's. It took three turns with Halyard at `cc0e51f`, with two Synapses at once on different cores.

Synapse ran up to five times faster on other machines of the same kind, even busy ones, and we do not know why. So the last
two columns set Halyard against **Synapse's best run anywhere**, which is the safer ratio to quote.

| | Halyard | Synapse | Ratio | Synapse's best | Ratio |
|---|---|---|---|---|---|
| `steady`: deliveries/s | 340,000 at p99 51 ms (47–52) | 158 (145–160) at p99 3.3 s (1.7–4.9) | 2,200× | 173 at p99 < 2 s | 2,000× |
| The same, with Synapse falling behind | | 354 (247–357) at p99 21 s (20–39) | 960× | 556 | 610× |
| CPU a delivery, µs: Halyard at 170,000/s, Synapse falling behind | 27.8 (26.0–29.9) | 2,896 (2,870–4,116) | 100× | 2,006 | 72× |
| The same, with both at 2 messages/s | 583 (445–593) | 7,655 (6,303–7,900) | 13× | 2,670 | 4.6× |
| p99 with both at 2 messages/s, ms | 11 (8–11) | 3,293 (1,679–4,915) | 300× | 614 | 57× |
| `wake-10k`: last answer | 73 ms (69–79) | 105 s (105–109) | 1,400× | 22 s | 300× |
| `wake-10k`: memory a parked poll, KiB | 3.2 (2.6–3.4) | 64 (64–64) | 20× | 63 | 20× |
| `pairs`: events/s | 16,000 at p99 61 ms (58–70) | 20 at p99 1.7 s (0.8–3.2) | 800× | 40 at p99 < 2 s | 400× |
| `initial-sync`: median, ms † | 5.5 (4.9–5.7) | 2,097 (1,425–2,130) | 380× | 786 | 140× |

† Halyard at `f91b75c`, side by side with Synapse and other cases on separate cores. Both had 10 messages/s, so timelines
are shorter than in the first table. Synapse, its database and its simulator had two cores.

No rate that we tried held Synapse's p99 under 100 ms. In `wake-10k` it had one wake-up, and Halyard ten. Its cache of whole
sync responses is off, since it would answer a repeated initial sync with an old copy. Synapse with workers was not measured.

## Merges, tips and mass wake-ups

Clusters of separate processes on one machine. For the merges and tips, a whole cluster shared 8 cores and the simulator
had 6, while other cases ran on the rest.

| | Goal | Measured | |
|---|---|---|---|
| **One event deletes 20,000 of 80,000 members** (`merge-wipe`) | | | |
| Last response starts, from the commit | ≤ 2 s | 141 ms (135–150) | met |
| The same, from sending the event | | 1.0 s (0.9–1.0) | |
| Other rooms' p99 | ≤ 200 ms | 18 ms (16–34); the worst delivery 74 | met |
| **A branch of 20,000 joins arrives** (`merge-netsplit`) | | | |
| Last response starts, from the commit | ≤ 2 s | 369 ms (322–426) | met |
| The same, from sending its tip, so with fetching and judging | | 3.0 s (2.7–3.1) | |
| Other rooms' p99 | ≤ 200 ms | 27 ms (25–29); the worst delivery 59 | met |
| **500 tips against one** (`tips-500`) | | | |
| Median delivery, the write included | ≤ 1.1× | 1.13× (1.10–1.15), or 1 ms more | **missed**; a test counts equal reads for sync itself |
| p99 delivery | | 22 ms (21–24) against 22 (20–31) | |
| A remote message is accepted later by | ≤ 10 ms | 0.8 ms (0.7–1.0) | met |
| A state event is accepted later by | ≤ 50 ms | 8.3 ms (8.3–8.3) | met |
| **5,000 tips against one** † | | | |
| Median delivery | | 38 ms (34–64) against 39 (32–42) | |
| p99 delivery | | 279 ms (218–303) against 166 (120–391) | |
| A message is accepted later by | | 3.8 ms (3.5–5.1) | |
| A state event is accepted later by | | 97 ms (92–113) | |
| **One write wakes 200,000 polls** (`wake-200k`) ‡ | | | |
| Last answer of three wake-ups | ≤ 1 s | 672 ms (598–696); p50 334 (324–356) | met |
| A worker is killed during the third | Nothing lost or doubled | Its devices polled again within 91 ms (87–166) | met |

† With 1,000 members, on [the busy machine](#on-a-busy-machine), whose noise hides the difference in delivery. One run of
`cc0e51f` on the quiet one had medians of 20 ms against 17, and a p99 of 181 against 36.

‡ 16 workers, 2 relays and 14 simulator processes share the 32 cores.

The simulator was at most 8 ms late at p99, except for 13 ms in one run with 5,000 tips.

## Other shapes of load

Each had 16 cores, the simulator's included, while other cases ran on the other 16.

| Workload | Measured |
|---|---|
| `hot-room`: 394,000 deliveries/s, 2.3 to a response | p99 46 ms (44–53). The simulator was 11 to 13 ms late, and saturated in two runs |
| `mixed`: four other writes to each event, in every dialect | p99 31 ms (30–34) for messages, 28 (23–29) for to-device messages, and 289 (289–295) for typing, receipts, markers and keys |
| `many-workers`: 24 workers behind 2 relays | p50 19 ms (19–27), p99 43 (42–58) |
| `many-rooms`: an account in 20,000 rooms | An initial sync takes 342 ms (326–379) warm and 1.4 s (1.3–1.7) cold. Messages have a p99 of 18 ms (17–18) |
| `restart`: every process is killed under 10,000 devices | All poll again in 1.9 s (1.7–2.0) |
| The same under 100,000, alone on 32 cores | 5.8 s (5.4–6.6), with the simulator 0.3 to 0.4 s late at p99 |

With 100,000 devices, `restart` overloads the machine. In a trial of an earlier build beside other heavy work, the simulator
was 1.8 s late, devices took 30 s to return, and it reported Prompt as broken.

### On a busy machine

The [scripted cases](../docs/simulator.md#scripted-cases) ran on a second 32-core machine that was also compiling and testing, at a
load average of 5 to 62. The server had 8 cores and the simulator 2, not to themselves. Read the figures for their growth.

| Case | Figure | Usual size | Ten times that |
|---|---|---|---|
| `old-tokens`: 2,000 rooms | A sync with 20 rooms changed, warm, ms | 3.4 (2.4–30) | 3.1 (2.2–3.7) |
| | The same, cold | 20 (12–22) | 127 (115–149) |
| | With all changed, warm | 156 (135–191) | 1,549 (1,418–1,894) |
| | The same, cold | 256 (226–284) | 2,178 (1,896–2,595) |
| `backlog`: 10,000 messages | Events/s into one room | 4,309 (3,591–4,484) | 3,929 (3,418–4,188) |
| | Into 50 rooms | 2,053 (1,656–2,054) | 1,818 (1,654–2,024) |
| `huge-room`: 8,000 members | The first join, ms | 780 (764–848) | 10,464 (9,896–13,216) |
| | A later join, median ms | 5.2 (3.6–6.4) | 5.1 (4.2–9.9) |
| `slow-readers`: 454 MiB unread | The worker's growth, MiB | 0.4 (0.2–0.4) | 3 (1–10) |
| `beyond-memory`: 0.5 GiB on disk | Writes/s in the last quarter | 4,023 (2,934–5,132) | 5,111 (4,295–5,595) |
| | 100 old messages, median ms | 18 (11–18) | 18 (16–23) |
| | The server's memory, MiB | 482 (475–518) | 791 (785–791) |

- "Cold" is after a restart, once the log has been replayed. The replay is not counted.
- A bystander's message took at most 87 ms, except for **2.8 s in one large run of `huge-room`**. In six further runs of that
  it took 1.3 s once, and otherwise at most 59 ms. We do not know whether the server or the busy machine is to blame.

See also [endpoints' times](figures-of-0.4.0-and-0.5.0.md#how-endpoints-times-grow) and [sizing](../docs/sizing.md).

## Four tenths of the target, on one machine

**These figures are from an earlier build, `74ed9dc`.** `workloads/tern.toml` at `--scale 0.4`: 800,000 accounts, 240,000 devices and 120,000 rooms, on 3 log nodes, 2 relays, 6 stores
and 22 workers. They shared the 32 cores with the simulator, and for part of the time with a build at the lowest
priority. This run kept every promise over 119 million deliveries. **The only other one broke Prompt**, while
[a build took its cores](climbing-to-tern.md#one-machine-again-at-four-tenths).

| | Goal | Measured | |
|---|---|---|---|
| Ten minutes at 9,300 writes/s and 146,000 deliveries/s: p99 in rooms of up to 300 | ≤ 100 ms | 93 ms; 114 to 145 in the rooms that fork | met, **but not with forks** |
| In larger rooms | ≤ 500 ms | 97 ms; 112 in the largest | met |
| Devices a core, by the server's 15.1 cores of CPU time | 5,000 | 16,000 | met |
| A merge deletes 8,000 of 32,000 members: last response starts | ≤ 2 s | 647 ms from the commit | met |
| Other rooms' p99 over those 30 s | ≤ 200 ms | 307 ms, with the simulator 15 ms late | **missed** |
| One write wakes 80,000 polls | ≤ 1 s | 367 ms | met |
| The slowest message is accepted, as the log's leader, a store and a relay are killed | ≤ 1 s | 569, 516 and 114 ms | met |
| A killed worker's devices poll again | ≤ 2 s | 619 ms | met |
| All poll again after every process is killed | ≤ 60 s | 15 s, with the simulator up to 1.6 s late | met |

To repeat it, add `store = 6` and `sync = 22` under `[target]`, and `processes = 18` under `[population]`. It needs about
45 GiB of memory and 30 GiB of disk.

```sh
TOKIO_WORKER_THREADS=2 halyard sim run tern.toml --scale 0.4
```

## Many machines

The target population of 600,000 devices held its peak for ten minutes on 1,000 machines, 870 of them service nodes.
**The p99 of messages was 139 ms against a goal of 100, on 870 cores against 120, and one poll in that time broke Prompt.**
The loss of a tenth of the workers missed its goals too, as did rooms that fork during the merge.

No answer was wrong in any run. Responses are checked as they come, but only the run on 241 nodes reached the closing
comparison of all devices. The others were stopped before it. On 870 nodes that was after 278 million responses, 5.6 million
of them checked in full.

These are runs of `workloads/tern.toml` [in slices](../docs/simulator.md#several-machines), on AMD EPYC virtual machines of one core and
4 GiB, about 1 ms apart. Simulators had two cores, and one had four. Traffic goes through a tunnel on the same core, so a real
network should do better. Such machines differ in speed by up to three times, and from day to day by over two. Each column is
one run. In the first table the simulators were at most 4 ms late at p99, and their clocks were kept within 3 ms.

### Capacity against nodes

| Service nodes | 120 | 241 | 241 | 330 | 870 |
|---|---|---|---|---|---|
| log, relay, store, sync | 3, 8, 40, 69 | 3, 24, 81, 133 | The same | 3, 26, 110, 191 | 3, 90, 280, 497 |
| Build | `9b2411e` | `9b2411e` | `9b2411e` | `6d9e1cd` | `84cbd63` |
| Devices | 600,000 | 162,000 | 162,000 | 600,000 | 600,000 |
| Share of the target's traffic | 0.5 | 0.27 | 0.8 | 1 | 1 |
| For, s | 20 | 90 | 20 | 180 | 600 |
| Writes/s | 9,900 | 6,000 | 18,800 | 23,000 | 23,000 |
| Deliveries/s | 179,000 | 93,000 | 277,000 | 380,000 | 379,000 |
| Rooms of 140 to 300: p50, p99, ms | 31, 133 | 22, 45 | 32, 110 | 37, 432 | 53, 139 |
| Rooms over 300: p99 | 110 | 47 | 113 | 428 | 128 |
| Rooms that fork, the worst group: p99 | 228 | 84 | 217 | 533 | 297 |
| Cores: log | 0.4 (0.2) | 0.5 (0.2) | 0.5 (0.2) | 0.5 (0.2) | 0.8 (0.4) |
| relay | 2.8 (0.7) | 4.1 (1.2) | 5.2 (1.6) | 7.6 (2.3) | 28 (9.6) |
| store | 22 (8.5) | 18 (6.3) | 41 (15) | 60 (21) | 134 (46) |
| sync | 38 (12) | 28 (9.9) | 63 (23) | 102 (37) | 231 (93) † |
| The median machine, as its host sees it | | 38% | | 79% | 65% |
| Saturates at this share | Under 0.75 | Over 0.8 | | 1, on its slowest workers | Under 1.5, beside an import |

Cores are from each machine's own kernel: all that the machine used, and in brackets Halyard's process. The host charges a
machine about half as much again, so one that counts itself 70% busy is full. † From every tenth worker.

- **120 cores are not enough**, because Halyard's process is only a fifth to a quarter of what a machine pays. The rest is
  the kernel, the tunnel and the host, for a response and a request at nearly every delivery and for fetches that hardly batch.
- **Capacity grows much more slowly than nodes.** Every worker reads every record, which we put at a third of its process's
  time with 497 workers. The same machines also took 1.2 to 2.2 times the CPU for the same work once there were 1,000.
- **The slowest machines set the p99.** Workers get equal shares. Of 191, the median was 53% busy, and about eight were full.
- The log's leader handled about as many packets and bytes (9 MB/s) for 870 nodes as for 330.
- **Typing and receipts miss 100 ms by design.** On 870 nodes their row, with markers and keys, had a p50 of 408 ms and a p90 of
  590. Its p99 of 4.8 s is inflated: that build of the simulator also timed the ends of notices that had already run out.
- Past saturation Prompt fails. At the full peak on 120 nodes the median delivery took 2 s, and 60 polls stayed blocked for
  over 2 s, most of them after a restart. All devices were back 44 s after that restart.

The 120 nodes played without the two largest rooms. The 241 had the feed raised to the target's rate for 30 of their 90 s,
and their cores are from before that.

### The trials

They follow one another under the peak load, and a killed node stays dead until the restart.

| Trial | Goal | 241 nodes, at 0.27 of each size | 870 nodes, at full size |
|---|---|---|---|
| The world is made, and every device has synced | Minutes | 36 s | 254 s |
| A merge deletes 20,000 of 80,000 members: last response starts | ≤ 2 s from the commit | 195 ms | 1.6 s; 5.8 s from sending the event |
| Other rooms' p99 over those 30 s | ≤ 200 ms | 46 ms; 85 with forks | 177 ms; **up to 737 with forks** |
| One write wakes 200,000 polls | ≤ 1 s | 100 ms | 428 ms |
| 500 tips against one: median delivery | ≤ 1.1× | 1.06× | 1.08× |
| A message, and a state event, is accepted later by | ≤ 10 and 50 ms | 0.3 and 0 ms | 4.6 and 17 ms |
| The log's leader is killed: the slowest message is accepted | ≤ 1 s | 451 ms | 655 ms |
| A store; a top relay | The same | 459; 320 ms | 508; 455 ms |
| A tenth of the workers: their devices poll again | ≤ 2 s | 508 ms | **2.4 s**; p99 2.1, median 0.3 |
| The slowest message is accepted meanwhile | ≤ 1 s | 320 ms | **3.6 s**; p99 0.3 |
| Every node: all poll again | ≤ 60 s | 4.9 s | 43.5 s |
| Promises broken | None | None | **Prompt once at the peak**, by a receipt that took 2.3 s, and 7 times some 45 s after the restart |

The merge's bytes were not timed against the wire. During the restarts the simulators were up to 2 s late.

The 870 nodes were then pushed. **The aim of 2,000,000 devices and 20,000 events/s was not reached.** An import of 1,400,000 more
accounts began 43 s after the restart, while its backlog still drained, and got through a fifth of them. With that import
still running, 1.5 times the peak gave 29,900 writes/s and 464,000 deliveries/s with a median of 0.8 s, and twice the peak gave less.
Stores were the first nodes seen full, but no role was sampled during those steps.

## Repeating the measurements

`bench/run` builds this checkout, plays each case three times at several rates, prints the medians and ranges, and plots
latency against load in `target/bench/latency.png`. One round of every case takes about 20 minutes. It needs Linux, 16 cores,
Python 3.11 or later and a limit of 20,000 open files. Synapse also needs jemalloc and PostgreSQL's server programs, about
25 minutes to set up, once, and about 20 minutes a round.

```sh
bench/run --seconds 10    # every case

# The figures for one process
bench/run --against 1905d02 --cases steady --rates 3500 7000 10000 --seconds 10
bench/run --against 1905d02 --cases pairs wake-10k initial-sync --seconds 10
bench/run --cases steady-federated --seconds 10
bench/run --against synapse --cases steady pairs wake-10k initial-sync

# Merges, tips and mass wake-ups
bench/run --cases merge-wipe merge-netsplit tips-500 wake-200k

# Any workload by itself, on all the machine's cores
cargo run --release -- sim run workloads/wake-200k.toml
```

The scripted cases wait for the server with this checkout's `halyard admin`, so they cannot run `--against` a revision with
another wire format.
