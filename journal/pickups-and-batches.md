# Picking up requests, and sending in batches

**Problem.** Workers took 2.9 of the peak's 4.6 cores, at 53 µs a response against a floor of 15. The goal was 30. A worker slept and woke 700 to 1,900
times a second, though it answers in 50 bursts. On one-core machines the tunnel pre-empted it at nearly every write. Its memory was not known to level off.

**Result.** A response costs 6% less, so **the goal is missed**. Wake-ups fall by 72%. Memory is nearly level at 480 MiB.

## Measured

A sixth of Tern for ten minutes, with twelve workers of one core. A scratch build had a switch for each change, and three workers ran each variant
in the same play. The host was contended, so compare the rows only with each other. Costs are the mean and range of nine windows of 64 s.

| | µs a response | Wake-ups a second | Small reads in the memo | Most MiB after 1, 4, 7 and 10 minutes | One worker's reads of the stores |
|---|---|---|---|---|---|
| Requests read as they come | 55.4 (51.3–67.9) | 920 | 512 MiB | 498, 519, 518, 518 | 29,000 |
| Pickups | 52.7 (49.2–63.2) | 250 | 128 | 446, 468, 469, 470 | 29,800 |
| With prefetching | 51.9 (48.5–62.5) | 260 | 64 | 417, 444, 445, 445 | 31,500 |
| **With batches through `io_uring`** | **52.0** (48.4–62.5) | 260 | **128** | 450, 474, 478, 482 | 29,800 |

Every row has these, which were not timed: a write parses its token once and builds no headers and no empty response, users share a filter that its id
holds, and long polls end on a grid of 100 ms.

Four plays of 20 s, each with all workers alike, were to show what pickups add to the wait. The host disturbed three of them, the baseline too. The one
with pickups 6 and 2 ms before the beat had a p50 of 21 ms and a p99 of 44, at 47 µs, where earlier builds have 21 and 54 to 70. **So that cost is not
established.** On paper a message that would just have made its beat misses it: about 1 ms on average, or 4 if the last pickup is too late for its store. On four
crowded cores the p50 was 43 ms with one of two workers picking up, and 59 with both, in one run each.

Batches are for machines whose packets pass through a process on the same core. [A bare poll](what-a-small-machine-pays-for.md) went from 0.56 to 0.46 of such a
machine with them. They gain nothing on loopback, and have yet to run there.

## The memory

| Part | MiB | Grows until |
|---|---|---|
| The program's pages | 79 | |
| Recent commits, by their weights | 101, and 165 at a quarter of Tern | 30 s, or now 128 MiB in place of 256. Beyond that a device that was briefly away reads the store sooner |
| Bodies and records of the feed | Up to 32 each | They are full, which takes minutes |
| The memo | 32 at rest | A crowd's first syncs set the mark |

The process did not shrink when the memo fell from 146 MiB to 32, with huge pages or without. We take it that small entries share their pages with users and rooms,
which stay. So small entries now count four times, and the largest room still fits. The last row's final 4 MiB are unexplained.

## What failed

| Option | Verdict |
|---|---|
| The program's 140 MB of code in huge pages | About 1.5% less CPU over two runs with the cores swapped, which is within the noise, for 40 MiB |
| No huge pages for the heap | 20 MiB less, and 4% more CPU, in one run |
| We guessed that sleeping and cold caches were a fifth of a worker | Pickups save 4 µs of user time, and the kernel's share did not fall |

## What is left

Before these changes, an exchange already made only one `send`, one `recv` and one `setsockopt`. Of a worker, `send` was 19%, the writes' handlers 17%, links 13%, sleeping
10%, making the answer 7% and `recv` 3%. The kernel's 21 µs alone leave 9 of the goal's 30. The rest is spread over code that runs a few times
a beat, where a profile-guided build helps and no single edit does. Beyond that, only fewer responses for the same deliveries would do.
