# Nodes with cores to spare

**Problem.** [The schedule](one-schedule.md), [pickups](pickups-and-batches.md) and [one thread for a burst](one-thread-for-a-short-burst.md) were each made for many nodes of
one core. `halyard serve` on eight cores then had a p50 and p99 of 40 and 340 ms in `pairs` at 18,000 events a second, where 0.3.0 had 19 and 49. It did not hold 23,000.
`steady` and `mixed` were slower too, and a bridge got 20,000 events a second at a p99 of 638 ms.

**Wrong guesses.** We took 0.3.0 to hold 23,000. That figure was 0.2.0's. Side by side 0.3.0 falls behind just as far, since both run out of cores at about 175 µs a delivery.
So the writes that queue in the simulator at that rate follow from the limit, and do not set it.

## What each mechanism cost

A scratch build had a switch for each. These are single runs of 6 to 8 s on 32 cores, two cases at a time, with 8 cores for each server. The host held them back a little, so trust the medians more than the tails.

| p50 and p99 in ms; µs a delivery | `pairs`, 18,000/s | `pairs`, 23,000/s | `steady` | `mixed` |
|---|---|---|---|---|
| 0.3.0 | 25, 122; 187 | 594, 1,065; 187 | 20, 67; 27 | 11, 53; 225 |
| Before | | 1,925, 3,129; 207 | 21, 79; 25 | 14, 29; 123 |
| The period held at 4 ms | 67, 475; 196 | 494, 885; 176 | | |
| That, without pickups | 18, 68; 190 | 459, 1,483; 189 | 18, 40; 22 | 13, 28; 123 |
| That, and no thread waits, or for `steady` only 1 ms | | 647, 1,106; 178 | 14, 45; 25 | 13, 26; 181 |
| That, without batches of responses | | 234, 549; 169 | | |
| No beats | | 590, 2,015; 191 | | 9, 57; 166 |
| No beats, and threads as two rows up | | 254, 684; 168 | 6.5, 22; 31 | 6.7, 15; 218 |

- **A busy lone node had taken itself to 32 ms.** That stretch is for workers whose bursts cost packets, and here it read the store's work as theirs.
- **On one node, beats save nothing once it is full.** Its queues then gather just as well. Below that they only add their wait.
- Eight partitions in place of sixteen, or a period of 8 ms, did not help at 23,000.

## What was kept

| Change | Gains | Costs |
|---|---|---|
| The period grows with a node's peers, and full workers stretch it by three fifths at most | `serve` has no beats, and so no pickups | `steady` takes 31 µs a delivery for 25, and `pairs` at 18,000 takes 204 for 190 |
| Up to ten nodes have no beats below 1,000 writers a second, where it was 500 | 4 ms of `mixed`'s median | A third more CPU there |
| Each core's worth of recent work earns four threads that neither wait nor rest | About 3 ms of `mixed`'s median, and most of the bridge's gain below | 15% more CPU in `mixed`. A node under half a core, as Tern's are at the peak, keeps its one thread |

One run each, alone on the machine:

| p50 and p99 in ms | Now | Before | 0.3.0, on an earlier day |
|---|---|---|---|
| `steady` | 5.6, 19 | 15, 30 | 11.5, 25 |
| `mixed` | 6.4, 14 | 16, 28 | 9.2, 19 |
| `pairs` at 18,000 | 16, **117** | 40, 340 | 19, 49 |
| `pairs` at 23,000 | 342, 889 | 369, 1,139 | |

The p99 of `pairs` is not shown to be mended: in the first table 0.3.0 had 122 ms under this simulator, whose content does not compress.

## Not kept

| Tried | Result |
|---|---|
| No pickups above 12,000 responses a second | Unclear. For one worker at four times Tern's peak, on a busy machine, having none took 7 to 17 ms off the median in four phases of five. But a sixth of Tern collapsed at that load in both plays with the rule, one on a starved host and one with three stores, and held in the one without |
| A further, earlier pickup for each 64 requests | That worker's medians were 54, 45 and 46 ms against 49, 51 and 49, with no better p99 |
| `memchr` in the five scans of a message for depth and numbers | 0.06 µs a KB for 0.7, which is 1% of `pairs`. Text that is full of escapes takes four times as long |

What pickups cost a cluster's worker that keeps several cores busy is not measured.

## A bridge

`sim time bridge` at 20,000 events a second, but with 20,000 users and for 8 s. Its ten nodes shared 24 cores.

| | Acknowledged: p50, p99 | At the bridge | Transactions a second | Stores' CPU, s |
|---|---|---|---|---|
| Before | 99, 333 | 2,549, 3,376 | 12 | 75 |
| No thread rests | 61, 105 | 102, 162 | 19 | 57 |
| **As kept** | 45, 85 | 75, **131** | 28 | 60 |
| That, with no beats | 19, 62 | 36, 119 | 45 | 90 |

A transaction holds about 1,100 of these events and takes one write, so a courier needs 18 a second to keep up. Stores that let their threads rest between beats made that write too slow.
**The goal of 100 ms is missed.** Next we would let a bridge's messages skip the fence, which is worth one period, and have the courier read while its write is under way.

## What is left of `pairs`

The goal of 40,000 events a second allows 190 µs for an event, with its request, its commit and two polls. It takes 325 to 360 when all cores are full, so **about 23,000 is the most**, without slack.
Three bare exchanges take 45 µs, and the rows and the decision are reckoned at 85.

| Of all cores, at the limit | Share |
|---|---|
| The kernel | 18% |
| The allocator, mostly in taking a block and in collecting those that other threads freed | 13% |
| Copying and comparing bytes | 8% |
| Any one other function | Under 1.5% |

[`jemalloc` did no better](answering-in-bursts.md). Tasks move between threads, so we take much of that for cache lines that move with them. We would next keep each partition, with its Raft group, on one thread.

The trials are kept on branches: their switches in `c870b727` and `9a3f7b62`, and earlier pickups in `9b9d18de`.
