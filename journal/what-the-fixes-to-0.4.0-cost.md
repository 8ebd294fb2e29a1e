# What the fixes to 0.4.0 cost

Several fixes touch the path of a write or a delivery: the order of commands, a bridge's audience, erased names in live commits, and the judging of pushes. A fix once
caused a collapse that short runs hid, so they were timed together.

A sixth of Tern ran for three minutes at the peak, on 20 cores of a 32-core machine that did nothing else. Plain release builds of 0.4.0 and of `93946b7f` took turns, three times each.

| | 0.4.0 | With the fixes |
|---|---|---|
| Deliveries a second | 57,562 to 57,567 | 57,555 to 57,568 |
| p50, in ms | 23, 22, 22 | 23, 22, 22 |
| p99, in ms | 60, 54, 57 | 72, 59, 53 |
| Busy cores | 4.35, 4.08, 4.14 | 4.25, 4.15, 4.16 |

Every run kept every promise. The medians of the fixes lie within 0.4.0's range, and one p99 above it. Delayed events, a bridge with aliases and a move from Synapse were
not timed by themselves.

## With quotas and containment

The same was done for `ccf756b1`. The host was busy during the first three runs, whose processors waited 377 to 2,562 s in all, against 3 to 5 s in the others.

| Run, in order | Deliveries a second | p50, in ms | p99, in ms | Busy cores |
|---|---|---|---|---|
| 0.4.0, busy host | 57,422 | 110 | 1,614 | 6.36 |
| Fixes, busy host | 57,569 | 33 | 186 | 5.61 |
| 0.4.0, busy host | 57,562 | 25 | 87 | 4.83 |
| Fixes | 57,563 | 22 | 95 | 4.30 |
| 0.4.0 | 57,553 | 23 | 56 | 4.43 |
| Fixes | 57,566 | 22 | 96 | 4.34 |

Every run kept every promise. On the quiet host the p99 was 40 ms higher, in two runs against one. That is not traced, and needs more runs.

An earlier attempt, on `0e673c7e`, ended in its set-up all three times. That commit could panic when it charged a slow command, which is the inferred cause.

## With the spool and the reserve

The same was done for `f2263ba4`.

| Run, in order | Deliveries a second | p50, in ms | p99, in ms | Busy cores | The processors waited, in s |
|---|---|---|---|---|---|
| 0.4.0 | 57,563 | 24 | 74 | 4.84 | 14 |
| Fixes | 57,565 | 24 | 103 | 4.81 | 4 |
| 0.4.0 | 57,579 | 26 | 77 | 5.51 | 33 |
| Fixes | 57,564 | 24 | 102 | 4.99 | 8 |
| 0.4.0 | 57,563 | 22 | 56 | 4.49 | 5 |
| Fixes | 57,563 | 23 | 113 | 4.53 | 94 |

Every run kept every promise. The p99 was higher in each run with the fixes, so the rise is real, and most of it came between `93946b7f` and `ccf756b1`. It is not traced.
The two builds also named different worlds, and we did not check why.

## With all but the last fixes

`1b9e2a71` against `61afc6bb`, by turns, for three minutes at the peak. Every run kept every promise. The builds still print different world ids, and the rise is still not traced.

| | p50, ms | p99, ms | Stores' cores | Workers' cores |
|---|---|---|---|---|
| 0.4.0 | 24, 22, 22 | 66, 59, 56 | 1.59, 1.29, 1.29 | 2.91, 2.58, 2.58 |
| `1b9e2a71` | 23, 22, 22 | 110, 88, 99 | 1.46, 1.32, 1.33 | 2.66, 2.65, 2.66 |

Later fixes were not timed. On the path of a write they add one allocation to each stamped command, and a lookup for each event that comes late.
