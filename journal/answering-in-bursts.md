# Answering in bursts

**Problem.** A worker on one core should give 60% of the responses of a bare long poll, and gave 36%.

**Result.** It gives 41 to 45% on loopback, so **the goal is missed**. What is left of our own cost is spread thin. On small
machines the network costs more than we do, so most of this work went into when packets leave.

## How we measured

One worker was pinned to a core, with 7,500 polls parked and lazy members and gzip asked for. It answered 5,500 polls and took 300
writes a second. Another worker wrote 2,600 commits and 700 typing notices a second into rooms of three to five, so that few
responses shared a body. The clients never slept, because waking a client's thread had been a fifth of the first profile.

The machine was busy, with a load of 30 to 60, and has no counters of instructions or cache misses. The two builds ran at once on
cores of their own, and the bare poll just after.

| CPU | `eba025f` | `6b62783` | The bare poll |
|---|---|---|---|
| µs a response, at 5,500 a second | 65.9, 71.4, 66.6 | 58.1, 58.3, 60.2 | 23.9, 26.5, 23.9 |
| Times on the core, a second | 940, 893, 910 | 518, 572, 492 | |
| Share of a core with no poll, under 2,600 commits and 7,200 notices a second (one run) | 8.1% | 5.1% | |

The second build also has that day's changes to writes and to the exchange. **No change below was timed by itself.** A run at
2.5 times the load, and one of `pairs`, overran the busy machine and say nothing.

## The roofline

In `eba025f`, 35 s into a run, the kernel had a third of the samples that were not interrupts, for one read and one write a
response. That is about the bare poll's work, so 60% leaves our code two thirds of the kernel's time. It took twice the kernel's.

| Share of our own time | |
|---|---|
| Working out and rendering: about 21,000 instructions under `callgrind` | 28% |
| Tasks, sockets, timers and finding the user | about 15% |
| Following the feed: decoding, keeping and dropping commits | about 15% |
| Links to other nodes | about 14% |
| The 300 writes | about 12% |
| Parsing a request | 9% |

Writes, links and the feed, which the bare poll does not have, already take more than is allowed. So no work on a response alone
reaches 60% on loopback. Apart from the allocator and `memcpy`, no function of ours is over 3% of the worker.

On one-core cloud machines a burst to one peer costs 200 to 250 µs, whether it holds one packet or twenty. The bare poll at 4,500
a second took 0.84 of a machine when answered every millisecond, 0.56 in bursts of 8 ms to 13 peers, and 0.30 to two.

## What changed

| Change | Why |
|---|---|
| **Bursts.** Acknowledgements, timeouts, held signals and the parked polls' fence follow a packet of the feed | Each was a moment of its own. A burst lasts until the thread next sleeps, which needs no clock and survives stolen time |
| A burst's answers are all made, and then all written | So that its packets leave close together |
| A busy worker delays the ACK of the next poll | The bare poll went from 0.35 to 0.29 of a machine with it |
| **A long poll ends at a random time in its last quarter**, on a grid of 25 ms | Polls that began together timed out together, and stalled everyone for 1 to 1.5 s in every 30. Ending early needs no queue, and the spec allows it |
| Typists are kept in 256 tables, and only followed rooms are searched each time | Each worker searched all the server's typists twice a second, and grew them in one table |
| A query is decoded only where it must be, and a thread remembers its last filter | Decoding was a third of parsing |
| A thread has one buffer for reading and writing, and tokens are written in place | Fewer cold allocations |

Bursts are only for one thread and over 1,000 responses a second. Several threads have no common moment, and we have no sign that
their machines need one.

## What failed, or was not built

| Option | Verdict |
|---|---|
| `jemalloc`, since the allocator is a sixth of `pairs` | Swapped in and run beside `mimalloc`, twice: 297 and 380 µs a delivery against 255 and 273, and with huge pages 251 and 305 |
| Never returning pages to the kernel | About 2,000 faults in 50 s either way, in a run that fell behind. A worker's faults seem to be growth |
| A higher priority, so that the tunnel does not cut into a burst | Changed nothing on cloud machines |
| Remembering a connection's user | On paper. At most 4% of our time, and nothing behind a proxy that shares connections |
| Making the first attempt on the stack | On paper. It saves one hot copy, and would start a store's reads twice |
| Ids held in place (`RUMA_IDENTIFIERS_STORAGE=SmallVec`) | Not tried. It would remove two allocations from each typing notice and about a dozen from each body, and is what we would try next |
