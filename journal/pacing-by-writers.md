# Pacing by writers

A lone node now has [no beats](cores-to-spare.md), and a few nodes begin theirs later.

**Problem.** [One schedule](one-schedule.md) took `mixed` on a default cluster from a p50 and p99 of 9 and 19 ms to 26 and 55. Its period followed
the rate of records and fences. Two things were wrong with that, and one was missing.

- A poll that wakes before its fence has passed asks for one, and `mixed` has 12,000 responses a second for 900 writes.
- A client that sends without pause raises the rate, and then waits out the period that it caused. With 32 of them, `serve` took a message in 25 ms.
- A beat saves a fixed price on each node. One process got the same 20 ms as 120 machines, for a 120th of the saving.

## Options

| The load is | Verdict |
|---|---|
| Records, and one fence for each ask | On paper. It mends the polls, but 32 senders without pause still wait about 12 ms, and one quick reader makes thousands of asks |
| The writes under way | Rejected earlier: a slow pace sustains itself |
| What arrives in the emptiest quarter of a beat, since senders without pause all come just after their answers | On paper. A busy worker reads no requests during its burst, so real load has an empty quarter too |
| Distinct rooms, which the log can count by itself | On paper. A bot that goes round its rooms counts in full, and a crowd in one room not at all |
| **Devices that write, each at most four times a second** | Chosen. It does not depend on the period, so there is no loop to have two states. It takes a table of 64 KiB and one number in each ask |

The full period now also grows with the square root of the nodes: 4 ms for one, 12 for eight and 20 for twenty. Nearly full workers still take it to 32.
Beats begin at 500 writers a second, where they began at 200 records and fences.

## Measured

Python sent messages from 32 connections without pause to `serve`, for 4 s, on four cores of a busy machine. Three alternating runs:

| | Messages a second | p50, ms |
|---|---|---|
| Before | 1,236, 1,266, 1,256 | 25, 25, 25 |
| After | 1,570, 1,742, 1,386 | 19, 17, 21 |
| Release 0.3.0 | 2,350, 1,500, 1,873 | 12, 20, 16 |

The first row is steady because a timer set it. The others follow the machine's noise.

`mixed` with half its devices, for 6 s, with the cluster and the simulator on those same four cores. Each build played its own simulator, twice in turn:

| | p50, ms | p99, ms |
|---|---|---|
| Before | 41, 42 | 86, 84 |
| After | 17, 21 | 104, 57 |
| Release 0.3.0 | 22, 25 | 46, 52 |

So the median is mended. The p99 is not shown to be, and needs a quiet machine, as do `steady`, `pairs` and a sixth of Tern.

## What it costs

A small cluster makes more rounds. At 8,000 records a second on five nodes, a worker without devices took 3.6% of a core against 2.6 to 2.8, with half the period.
A small share of Tern no longer behaves like the whole: below 500 writes a second it has no beats.

## Jitter

On 30 small machines a command spent 37 ms in its store. Half a period explains 10. We added a random delay to each packet in the exchange's simulation,
with 30 nodes and round trips of 2 ms. These are the deliveries' p50 and p99, and the fences' p50, in ms.

| Mean delay at workers; at other nodes | As built | Junctions wait only for records | Relays pass each ask on at once |
|---|---|---|---|
| None | 22, 33; 15 | 21, 39; 14 | 37, 47; 27 |
| 5 ms; none | 25, 46; 20 | 21, 38; 24 | 38, 49; 30 |
| None; 1.5 ms | 30, 58; 22 | 29, 57; 22 | 43, 57; 25 |
| Both | 32, 59; 27 | 30, 58; 28 | 43, 59; 35 |

A slot lies behind nearly all arrivals, so each of the three junctions costs the tail of its jitter and not the mean. That would account for most of the 37 ms,
but we did not trace it on the machines. Neither variant was kept: what the first gains for records it loses for fences.
