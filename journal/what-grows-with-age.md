# What grows with age

**Problem.** In 36 minutes at 350 events a second, 0.1.0's p99 went from 35 ms to between 59 and 116, and its memory still grew by 4 MiB
a minute. The goal is a p99 in the last ten minutes of an hour within 1.25 times the first ten's, and level memory.

**Result.** We found no leak, and no cost that grows. The memory is caches that are sized for the peak and take long to fill at a low
rate. **The p99 was not shown**, and its growth in 0.1.0 is not explained. Nothing was changed.

## An hour

`mixed.toml` with half its population, at 540 writes a second, on a default cluster pinned to three cores. It was the build before
[shedding overload](shedding-overload.md). The machine's load average was 23 to 390, and other programs used those cores too.

| Minutes | 0 to 5 | 5 to 10 | 15 to 20 | 25 to 30 | 45 to 50 | 50 to 55 |
|---|---|---|---|---|---|---|
| CPU for a commit, µs: the log | 844 | 827 | 973 | 855 | 830 | 931 |
| The stores | 1,547 | 1,545 | 1,729 | 1,483 | 1,622 | 1,730 |
| The workers | 876 | 871 | 934 | 800 | 869 | 928 |
| Anonymous memory at the end, MiB: a log node | 116 | 158 | 172 | 182 | 186 | 188 |
| A store | 365 | 409 | 459 | 471 | 508 | 542 |
| A worker | 128 | 154 | 164 | 178 | 188 | 188 |
| The simulator | 80 | 111 | 152 | 225 | 338 | 360 |

The CPU moved by a fifth either way with the machine's load, so a growth of a tenth could hide in it. The p99 of five minutes ran from
99 ms to 14 s and followed that load, the simulator itself was 0.9 s late at p99, and Prompt broke 72 times. Those figures say
nothing about age.

Half an hour of a later build, on the same busy machine, had twelve stretches of 150 s. In the five where the simulator was under 10 ms
late, the p99 was 89, 154, 72, 114 and 70 ms, in order. The first of those was the second stretch, and the last the twelfth. That run had 2,447
refusals, where the first half of the hour had 53,000.

## Where the memory is

A second run at four times the rate had `jemalloc`'s sampling profiler in place of `mimalloc`. It had made 1.1 million writes when we looked.

| Live MiB, after a quarter, a half and all of that | | | | Cap |
|---|---|---|---|---|
| A log node | 82 | 89 | 80 | |
| of which the tail of the log | 42 | 40 | 34 | 32 |
| A worker | 116 | 142 | 137 | |
| of which parcels | 34 | 32 | 33 | 32 |
| and the tail of the log | 14 | 35 | 32 | 32 |
| A store | 284 | 280 | 294 | |
| of which blocks from its files | 19 | 28 | 56 | 256 |

The tail holds 20 s of the peak, and so some 25 minutes of this load. After that log nodes and workers grew by under 0.5 MiB a minute, which we did not trace.
The stores' cache of blocks is filled by point reads at about 2 MiB a minute, so here it would be full after two hours. We did not run that long.

A third run traced it, for 0.3.0: one node of each role under the same profiler, and 2 million writes in 18 minutes, in rooms of six. Once the tail
and the recent commits had levelled, the worker's live memory went from 314 to 339 MiB over the last 1.1 million or so. Of that, 17 MiB were what it
remembers of rooms' past changes, which alone grew steadily. That memo is capped at 512 MiB, and at 16 bytes a write it fills over some 30 million writes.
We did not run until it was full. The log node's two samples, six minutes apart, were 84 and 86 MiB, and differed by rows and entries on their way to
the disk. That shows no leak, but two samples cannot rule out a small one.

| Option | Verdict |
|---|---|
| Keep the tail and the parcels for a minute at most | On paper. Memory would level sooner, but a node must have room for the peak anyway, and a paused worker would reload more often |
| A smaller cache of blocks | On paper. It would make large stores read their disks more |

## Ten million messages

[The figures](figures-of-0.4.0-and-0.5.0.md#ageing) are level from three million to ten, and a message's CPU from the first. But the p99 and a cold sync both grew by half between one
million and three, which we did not trace. The first figures are also the only ones from a server that had never been restarted, or had its files dropped from the kernel's cache.
Memory says little on a machine whose caches may take more than all the rows.
