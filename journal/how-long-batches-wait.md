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

## What we chose

No timer. The linger did not lower the slowest 1%. It saves CPU only where CPU is spare, and adds 1.5 ms to the median there.
We had expected it to help most near saturation, but there the queues already make the batches large.

We did not measure it on one-core nodes with a real network, where each call between nodes costs more.
