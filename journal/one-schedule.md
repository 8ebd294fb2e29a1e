# One schedule

The period now [follows writers](pacing-by-writers.md), bodies take [three hops](stubs-and-three-hops.md), and idle groups go [quiet](quiet-groups.md).

**Problem.** Of a message's 67 ms at Tern's peak, 35 were timers. The stores' beat of 16 ms drifted against the wave of 11 to 17, whose period
was whatever its own steps added up to. A missed step lengthened the wave, and the load then had [two steady states](ten-minutes-of-the-peak.md),
with medians of 37 and 58 ms. Three of the mechanisms asked how many cores the node had.

**The roofline.** With one period P, a change waits P/2 on average for its entry, and then need only travel: two syncs, nine hops and its
burst, or about 10 ms on loopback. The slowest have waited a whole P and then miss one step or their fence, so p99 is near 2P + 10.

## Options

| Option | Verdict |
|---|---|
| Fixed moments within a period, such as 0, 6.5, 9 and 11.5 ms | Tried by hand earlier, and good on that machine. They are wrong for any other round trip or disk |
| Each source tells its readers how early to leave, as a mobile network does | On paper. It is a loop of control at each level, and loops made the two states |
| Leave when all who promised to come have come, with a fixed patience | The old shared sync. With 200 stores somebody is always late |
| Leave at a quantile of the arrivals | On paper. It breaks once a path takes longer than a period |
| **Leave when the regulars have come, or else at the phase that minimises the squared wait of past arrivals** | Chosen. It has no constant for any link, it wraps round the period, and each step depends only on earlier ones |
| A further round for stragglers | On paper. In a large cluster that is two rounds and two bursts for nearly every beat |

One trap showed on paper. If a straggler's ask counted as its arrival for the next beat, the junction would leave without its next ask too, and
so for ever: a second steady state. So only arrivals within half a period before the slot count.

The period follows the rate of records and fences, and not the number of writes under way. That number is the rate times the wait, so a slow pace would sustain itself.

## A standing fence

A fence used to cover the polls that came before it was *asked for*, and the worker had one at a time. It now goes by the number of its ask, and covers
all that came before that *left*. A poll that wakes takes whichever fence passes first. This was not measured by itself.

## Measured

A sixth of Tern on 32 quiet cores: `fleet local workloads/tern.toml log:3@0 relay:2@1-2 store:5@3-7 sync:12@8-19 sim:12@20-31 --scale 0.167`.
Each row is one run of 20 to 90 s, and all kept every promise. *Unfenced* is a switch that skipped a message's fence, to judge the schedule
before that could be done safely. The p99 is of the busiest rooms up to 300 members, with the worst group's in brackets.

| | p50, ms | p99, ms | Cores: log, relays, stores, workers | The log's syncs, entries a second |
|---|---|---|---|---|
| Before, in its quicker state | 35 | 78 (84) | 0.42, 0.34, 1.66, 3.80 | 695, 317 |
| The schedule at 20 ms | 41 | 67 (67) | 0.13, 0.15, 1.31, 3.18 | 150, 254 |
| **The same, unfenced** | **21** | **47** (64) | 0.13, 0.14, 1.35, 3.10 | 150, 251 |
| At 28 ms, unfenced | 26 | 61 (90) | 0.10, 0.11, 1.19, 2.89 | 107, 179 |
| At 20 ms, unfenced, with round trips of 2 ms | 33 | 61 (98) | 0.13, 0.15, 1.38, 3.12 | 150, 251 |
| As kept, unfenced, for 90 s | 21 | 48 (65) | 0.12, 0.14, 1.24, 3.00 | 150, 250 |
| Four times the peak at 20 ms, unfenced | 76 | 311 (664) | 0.23, 0.32, 4.26, 10.7 | 149, 248 |
| The same at 28 ms | 67 | 126 (365) | 0.15, 0.28, 3.36, 10.1 | 107, 179 |
| The same as kept, which chose 32 ms | 76 | 162 (549) | 0.15, 0.26, 3.84, 9.9 | 94, 157 |

The first run also made the world, and its host held it back more, so some of its cores may be noise. The counts are not: the log made 230 rounds a second, and now makes 50.

- **A fence costs exactly one period**, so by itself the schedule's median is worse than the old quick state's, and better than the slow one's.
- **We had guessed that one period would do for every load.** At four times the peak the workers are nearly nine tenths busy, and a longer one is quicker.
  So it now grows to 32 ms with the workers' time busy. The cluster's rate could not say that, since a larger cluster has more of it at the same ease.
  **The p99 of 100 is missed there**, at any period that we tried. It needs cheaper responses. The simulator was itself late by 12 to 15 ms in those runs.

With the safe way to skip that fence, and cheaper responses and commits, one run of 25 s gave 22 and 53 (84) ms on 4.7 cores. Four times the peak
gave 71 and 182 on 12.8, with the simulator late by 39 ms.

## What it costs

**A modest cluster with cores to spare is slower than it was.** A default cluster under `mixed` had a p50 and p99 of 26 and 55 ms on 2.1 cores, in one run of 10 s. Release 0.3.0,
which gathered for only 1 ms on a node of several cores, had 9 and 19. We had expected about 12.

The likely cause is that a poll which wakes before its fence has passed counts as load, and `mixed` has 12,000 responses a second for 900 writes. We did not confirm that.
If so, a longer period also makes more such polls, and a modest load could again have two steady states. The next thing to try is to count records, and at most one fence for each ask.

## Parcels go where they are wanted

At the target each of the stores' relays would hand 58 MB/s to the top relays, since each got every body. A relay now adds its readers' wants
to its own, and tells its source and every node that shares with it. Workers that read straight from the log still take everything.
The price is that a worker which changes its relay fetches the bodies of that moment.

With ten relays, eight of them the workers', all relays together sent 20.2 MB/s against 29.7, in one run each. If the 17 or 18 MB/s that went sideways are
all that changed, that part fell by a little over half. By that reckoning a stores' relay sends 27 MB/s at the target, which a small machine can just carry.
**Four times the target still needs more of those relays, or larger ones.**

## Left as it was

| | Why |
|---|---|
| The congestion gap, the batcher and the crowd | None holds back an ordinary delivery. The first acts only on a link with a queue of over 25 ms, the second on heartbeats and fetches, and the third orders work within a burst of 4,096 users |
| Every worker reads every record | At 46 bytes and 1 µs each, four times the target is about 4 MB/s and a tenth of a core. That is reckoned, not measured |
| Commands go straight to their stores | Those that pass a fence now leave together, once a beat. But at the target a worker has five a beat for 24 stores, so few share a packet |
| Raft's heartbeats in an idle cluster | Workers' checks now share a round, but 17 groups still beat every 100 ms. Quiet groups need a lease that one node renews for all its groups, which openraft does not have. A default cluster took 11.8% of a core before and 11.9% after, against a goal of 3 |
