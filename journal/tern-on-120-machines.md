# Tern on 120 machines

**Goal.** The peak of `tern.toml` for ten minutes on 120 one-core machines, at a p99 of 100 ms.

**Result: missed twice over.** 120 machines hold half the peak at 200 ms, and 240 hold all of it at 241 ms.
[Performance](../docs/performance.md#many-machines) has those runs. This page has the way there, and what bounds them.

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
