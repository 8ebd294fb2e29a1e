# How long batches wait

Each hop sends what has gathered when an earlier batch returns. Fixed costs then rise as load
falls: an event took 1,130 µs of CPU at 2,000 events/s and about 470 µs at saturation. A short wait might buy that back.

All runs are `workloads/pairs.toml` on 8 cores with fsync on. Each cell lists every run.

## A fixed pace

At least 2 ms between a partition's entries, and 1 ms between appends, fences and body fetches.

| | p50, ms | p99, ms | CPU an event, µs |
|---|---|---|---|
| 12,000/s, no timer | 13, 13, 15 | 37, 38, 42 | 562, 569, 571 |
| 12,000/s, paced | 14 | 34 | 518 |

With 4 ms between entries, saturation rose from 16,600 to 17,700 events/s, in one run each. But a fixed pace also holds up
one client making requests in turn, at each of several hops, so we did not commit it.

## A linger after a shared batch

`9b065c9`: 3 ms after an entry with more than one command, and 1 ms after any other batch of four or more. The host was
contended during these runs, which alternated, so compare them only with each other.

| | p50, ms | p99, ms | CPU an event, µs |
|---|---|---|---|
| 2,000/s, no timer | 3.4, 3.7, 3.9 | 13, 13, 18 | 1,124, 1,128, 1,133 |
| 2,000/s, linger | 5.0, 5.1, 5.6 | 14, 15, 18 | 985, 1,019, 1,058 |
| 16,000/s, no timer | 55, 57, 137 | 142, 169, 338 | 467, 472, 478 |
| 16,000/s, linger | 44, 61, 122 | 120, 219, 463 | 470, 477, 486 |

## What we chose for one machine

No timer between these batches. The linger did not lower the slowest 1%. It saves CPU only where CPU is spare, and adds 1.5 ms to the median there.
We had expected it to help most near saturation, but there the queues already make the batches large.

A busy partition's entries later got a beat of their own: see [the write path](the-write-path.md).

## On separate machines

There the opposite problem showed. With one batch in flight at each hop, a request waits on average half a round trip
before it leaves, and the round trip of each hop contains the waits of all hops behind it. So we let a batch leave after
a fixed time even if the last has not returned, and let fences ride on the log's entries.

`tern.toml` on one-core machines. Message latency in ms as p50 / p90 / p99; each cell is one run of the same cluster.
Repeats differ by as much as most variants do.

| 53 service machines, `--scale 0.16` | |
|---|---|
| One batch in flight | 77 / 163 / 432 and 92 / 175 / 270 |
| Overlap after 4 ms, and at least 4 ms between batches | 75 / 140 / 236 and 89 / 160 / 244 |
| The same with 2 ms | 88 / 175 / 319 |
| With 8 ms | 90 / 160 / 248; the log's leader 32% busy instead of about 50% |
| 8 ms at the log's leader and 4 ms elsewhere | 77 / 137 / 217 |
| No fence before a request is authenticated | 61 / 122 / 208, **and Exact was broken once** |

The last row was an experiment to price the fence, never committed. The simulator caught a stale `/state` within one
run, so the fence stays.

| 145 service machines, `--scale 0.33` | |
|---|---|
| Overlap after 8 ms | 134 / 295 / 639 and 123 / 209 / 426 |
| After 4 ms | 116 / 200 / 313 |
| After 8 ms, and at least 8 ms between batches | 122 / 208 / 328; the log's leader 44% busy instead of 70%, relays 5.3 cores instead of 6.8 |
| The same with 12 ms | 138 / 216 / 324 |

We kept overlap after 8 ms everywhere, and the least gap only at the log's leader of a cluster with relays, where each
round becomes a packet to every worker. Our wrong guess in between (`f066de6`) was that a network's round trip would
space the rounds well enough. It did not: the leader simply went round as fast as its core allowed, at any load.

It has a price where the network is fast. A message now meets several waits of up to 8 ms. On one machine,
`many-workers.toml` had a p99 of 29 to 36 ms before the pacing and has 77 to 85 now. Other changes lie between those
runs, and we did not isolate this one. A cluster without relays is not paced. The waits of successive hops were
[later aligned](one-packet-for-each-feed-packet.md).
