# Ten minutes of the peak

## The problem

In 0.3.0 Tern's peak [collapsed in its second minute](typists-are-checked-as-changes-arrive.md), which short runs had not shown. After that fix,
unread counts, the hashes of a partition's history and erasure all added to the stores' work. The aim was ten minutes with every promise kept,
a p99 of 100 ms, and the stores' last minute within a quarter of their first.

## Method

A sixth of Tern, so that each node has the target's load: 100,266 devices, and 56,000 to 58,000 deliveries a second.

- One virtual machine with 32 AMD EPYC cores and nothing else running, over loopback, with a release build.
- `fleet prepare HOSTS workloads/tern.toml --scale 0.167 --steps 1x60,1x480,1x60`, then `fleet play` for each host under `taskset`.
- Three log nodes share a core. Two relays, five stores, twelve workers and twelve simulators have one each.

Latency is that of delivery in rooms of up to 300 members (140 to 300 for the p50). Cores are the sum over a role's nodes.
Each commit was played **once**, on a fresh machine.

| Commit | Seconds | p50, ms | p99, ms | Log | Relay | Store | Sync |
|---|---|---|---|---|---|---|---|
| `2f17d8e8`, with the fix of typing | 0–60 | 35 | 83 | 0.41 | 0.33 | 1.53 | 3.80 |
| | 60–540 | 59 | 93 | 0.22 | 0.21 | 1.48 | 3.54 |
| | 540–600 | 59 | 116 | 0.17 | 0.18 | 1.34 | 3.31 |
| `36108123`, with the stores' changes | 0–60 | 35 | 67 | 0.40 | 0.33 | 1.65 | 3.68 |
| | 60–540 | 39 | 67 | 0.32 | 0.28 | 1.63 | 3.58 |
| | 540–600 | 39 | 80 | 0.34 | 0.30 | 1.61 | 3.67 |
| `dd982e8c`, with hidden nodes for missing keys | 0–60 | 56 | 90 | 0.24 | 0.22 | 1.44 | 3.31 |
| | 60–540 | 59 | 93 | 0.20 | 0.21 | 1.58 | 3.50 |
| | 540–600 | 57 | 109 | 0.24 | 0.23 | 1.54 | 3.54 |

All kept every promise, and only the second met the aim. In it, rooms of over 300 members had a p99 of 70 to 71 ms, the slowest delivery
took 200 ms, and the simulators were late by 2 ms at the p99.

## The second run, by minute

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| The stores' cores | 1.65 | 1.49 | 1.81 | 1.52 | 1.52 | 1.96 | 1.57 | 1.51 | 1.64 | 1.61 |
| A command's mean, ms | 20 | 20 | 23 | 19 | 22 | 24 | 21 | 21 | 22 | 22 |
| Workers' reads of stores a second | 28 | 25 | 27 | 23 | 23 | 31 | 32 | 26 | 30 | 27 |

A commit wrote 6.3 to 6.4 rows throughout. No write stalled, no snapshot was installed and no partition changed its leader.
A sync of a disk took under 1 ms on average.

## What this does not show

- **That the p99 stays under 100 ms in every run.** Nothing between the two commits aimed at latency. In the first run the median rose to
  59 ms while the log's CPU halved, which looks like fewer and longer rounds, and not like overload. In the second, one simulator's mean
  for each 20 s wandered between 30 and 48 ms at a steady load. The pacing may have more than one steady state. It is unchanged,
  and the third run was in the slower state from its start.
- **What the stores' changes cost.** The first minutes, whose medians are equal, differ by 8%. Later ones differ by up to 20%, but a slower pace
  is also a cheaper one, and one run of each cannot tell these apart from noise.
- **Why minutes 3 and 6 cost the stores more.** Flushes and merges of the database are the likely cause, but no metric counts them.
