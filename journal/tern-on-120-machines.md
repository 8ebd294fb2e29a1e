# Tern on 120 machines

**Goal.** The peak of `tern.toml` for ten minutes on 120 one-core machines, at a p99 of 100 ms.

**Result: missed twice over.** 120 machines hold half the peak at 200 ms, and 240 hold all of it at 241 ms.
This page has the way there, what bounds them, and [those runs](#the-long-runs).

## Step by step

Each row is one run, and has the changes above it. Latency is a message's p50 / p99 in rooms of 140 to 300, in ms. The first
row had 24 stores, a quarter has 8, and the rest had 30. Several changes share a row, because a run costs minutes; their own pages have what was measured apart.

| 120 machines, unless it says a quarter | Light | At 0.5 of the peak | Beyond |
|---|---|---|---|
| [The exchange](pushing-bodies-through-one-exchange.md) | 90 / 231 at 0.15 | Collapsed at 0.4 | |
| The same with no marks ahead, on a quarter | 66 / 401 at 0.3 | 157 / 3,768 | Collapsed at 0.7 |
| [One packet a round](asks-climb-in-a-wave.md) and [no reads before writes](reading-shards-ahead.md), on a quarter | 56 / 95 at 0.2 | 80 / 360 at 0.45 | |
| [One sync a beat](one-sync-for-each-beat.md), [bursts](answering-in-bursts.md), [polls from one or two peers](making-a-world.md), [dealing by delay](dealing-shards-by-delay.md) | | 89 / 243 | 12,000 writes a second at 0.75 |
| Delayed acknowledgements, spread timeouts | | 77 / 242 | 13,200 at 0.75 |
| [Shedding](shedding-overload.md), and writes through the same peers | | 78 / 313 | 15,600 at 0.8 |
| 34 stores for 30, over ten minutes | 78 / 132 at 0.25 | 87 / 200 | 14,900 at 0.7 |

Part of the gain is the simulator's, which no longer talks to every worker from every machine. [With that left out](routes-for-bodies-and-commands.md#bodies), a quarter-size
cluster gave 80 / 191 at 0.5, beside 0.1.0's 208 / 1,036.

## What bounds it

- **Capacity: the machines' network.** At half the peak Halyard is 23% of a worker and 25% of a store, and they are 52% and 48% busy.
  The rest is [the tunnel, the kernel and the host](what-a-small-machine-pays-for.md). Workers saturate near 3,100 responses a second, which is 21% of the
  14,600 that a bare poll reached there. The goal was 60%.
- **The slowest machines.** With the stores 48% busy on average, one was 89%. A partition cannot be dealt in parts, as shards can.
- **Latency: steps in series.** A message waits for a fence, a beat, a sync and a round. The median is near 80 ms even at a quarter of the peak. The longer beat and the wave
  bought capacity with it: the median was 56 before the beat. A p99 of 100 ms needs a median near 45, so one of those steps must go.
  The fence is the candidate, and we know [no safe way](confirming-a-senders-token.md) to drop it.

## 240 machines

The first run had the four stores' relays below one parent, which had to hand every body to twelve relays. They now hang from the log.

| Ten minutes of the peak | p50 / p90 / p99 | The busiest relay | Typing, receipts and markers refused a second |
|---|---|---|---|
| Below one parent | 230 / 481 / 4,178 | 96% | 209 |
| **From the log** | 112 / 157 / 241 | 57% | 1 |

We had not seen it, because with twelve relays or fewer all are at the top. The first run passed the closing comparison. The second did not reach it: two simulators' machines vanished, and a
device got no answer for 180 s from the loss of the workers on. We did not trace whether the one caused the other. Its figures are those of the other 62 slices.

| Trial at the peak, in the two runs | Goal | First | Second | Prompt broke |
|---|---|---|---|---|
| The merge: the last response begins, s | 2 | 3.8 | 3.3 | 47 and 57 times |
| It ends, in times a link of 125 MB/s | 1.5 | 11.9 | 9.3 | |
| 200,000 polls, s | 1 | 1.2 | 0.66 | Never |
| 500 tips against one, a delivery's median | 1.1 | 2.0 | 1.01 | |
| The log's leader dies: the slowest write, s | 1 | Hidden by refusals | 1.1 | Never |
| A store dies | 1 | The same | 2.7 | Never |
| A relay dies | 1 | The same | 16 | Never |
| A tenth of the workers die: the last device polls again, s | 2 | 4.8 | 5.7 | 3 and 4 times |
| Everything restarts | 60 | 51 | 105 | 65 and 52 times |

The slowest writes include clients' waits after a 429. The worst simulator was 1.4 to 2.1 s late in the merge, the loss of workers and the restart, so those
rows judge it too. None of these misses is traced.

## With churn

`tern-churn.toml` on 120 machines with 30 stores gave 103 / 391 ms at 0.5 over a minute, where `tern.toml` had 78 / 313 over 24 s. Prompt held, and so did the closing comparison.
**Fresh broke 3,414 times.** The examples that we read were all typing, for accounts in 3,000 rooms: a device was shown typing in 64 rooms at most. That limit is
[gone](every-change-reaches-the-device.md), which we confirmed on one machine and not at this size.

## Machines that vanish

Nine of some 480 vanished within 75 minutes. The cluster rode out a relay and a worker within the two long runs, with Prompt kept. `fleet` at first gave up instead, and the
simulator waited for ever on a worker that closed no connection. Both now go on. A simulator's machine still ends a play.

## The long runs

These are single runs of [`fleet`](../docs/fleet.md) on AMD EPYC virtual machines of one core and 4 GiB, with an ordinary release build and fsync on.
Traffic goes through a tunnel on the same core, and such machines vary by a factor of two. A bare long poll saturated them at 14,600
responses a second, and a worker at about 3,100. Each worker's clients come from one or two machines, as they do behind load balancers.

| Machines: log, relay, store, sync | 120: 3, 10, 34, 73 | | | 240: 5, 20, 62, 153 |
|---|---|---|---|---|
| Share of the peak | 0.25 | **0.5** | 0.6 | **1** |
| Held for | 40 s | 10 min | 30 s | 10 min |
| Writes/s | 4,900 | 11,600 | 14,000 | 22,500 † |
| Deliveries/s | 90,000 | 196,000 | 231,000 | 368,000 † |
| Rooms of 140 to 300: p50, p99, ms | 78, 132 | 87, 200 | 94, 545 | 112, 241 |
| Forked rooms: p99, ms | 153 | 181 | 2,671 | 266 |
| Rooms of over 300: p99, ms | 148 | 229 | 619 | 239 |
| Busy cores, with Halyard's own in brackets: log | 0.6 (0.3) | 0.6 (0.3) | 0.6 (0.3) | 1.1 (0.5) |
| relay | 2.3 (0.8) | 2.9 (1.1) | 3.3 (1.2) | 8.1 (2.9) |
| store | 14 (6.9) | 16 (8.4) | 19 (9.6) | 33 (16) |
| sync | 24 (10) | 37 (17) | 43 (19) | 77 (35) |

- No promise was broken in these columns. A worker's machine vanished during the first ten-minute run and a relay's during the second, and both are in the figures.
- At 0.7 the 120 saturate: they take 14,900 writes a second, refuse the rest, and broke Prompt twice. That run passed the closing comparison of all devices.
- The worst simulator was 15 to 20 ms late at p99 in the ten-minute runs.

† From 62 of 64 simulators. The other two's machines vanished, and the run did not reach its closing comparison.

The same run on 240 machines went on to these trials, at the peak.

| Trial | Goal | Measured | Prompt |
|---|---|---|---|
| One write wakes 200,000 polls | 1 s | 0.66 s | Kept |
| 500 tips against one, for a delivery | 1.1× | 1.01× | Kept |
| A merge deletes 20,000 members: the last response begins | 2 s | 3.3 s, and other rooms' p99 is 1.7 s | **Broken** |
| The log's leader, a store or a relay dies: the slowest write | 1 s | 1.1, 2.7 and 16 s, with waits after a 429 | Kept |
| A tenth of the workers die: the last device polls again | 2 s | 5.7 s | **Broken** |
| Everything restarts | 60 s | 105 s, and one device had no answer for 180 s | **Broken** |

The trials have not been run on such machines again. [On one machine](bugs/cluster/stalls-on-240-machines.md), 240 nodes kept Prompt through all of them, with a
hundredth of the devices and a two-hundredth of the writes.
