# One reading, and one rule that moves work

**Problem.** Uneven machines with slow spells had a p99 of about a second, [at 30% busy as at 60%](warm-shards-one-queue-one-reading.md#the-problem).
Four mechanisms judged slowness apart: a node's limp, the time of its commands, the dealer's delay and a line's 300 ms. None knew whether the taker had room.
So a node's groups left together for one successor, and came back in mid-spell, because a node with little to do looks well.

## What was built

Every node has one meter, in `base/health`. One pure planner there says whether a move helps, whether work may return, and books each move against both nodes.
The limp, the timing of commands and the dealer's own measure are deleted. [Slow nodes](../docs/cluster.md#slow-nodes) has the rules.

A node's room comes from its own reading: it is taken to be busy in proportion to the *units* of work that it has. So nobody needs to know a machine's speed.
A follower that has lost half of its machine reads twice as busy, is reckoned twice as busy with the lead, and gets nothing back until that ends.

## Where the design was changed

| The design | What was built, and why |
|---|---|
| The log's leader plans all moves | Whoever holds the work asks the same planner. By the code's timers, a handover through the map would wait for a heartbeat, the keeper's tick, and the next heartbeat of both stores: about a second more. The log's own group needs the local way anyway, and a slow leader of the log then holds up no other move |
| The mean delay, with stalls | The median of five ticks. One stall is over by the time that it is seen, and a handover after it only adds an interruption |
| Readings travel in a new heartbeat | The heartbeat of format 6 already has a worker's delay and time busy, which is all that the dealer needs. A replica's report and the exchange's packet each gained a field of format 7 |
| A store asks through two relays | Not built. A store leaves a slow relay as a worker does. In the exchange's simulation that takes under 250 ms from the relay's reading, and it needs no second peer |
| Congestion is replaced too | It stays. It spaces one connection's packets, and moves no work |

Two givers can still choose one taker in the same moment, since each books only its own moves. The taker then turns full and gives one of them away.
A relay counts the readers that are trying it, so those cannot all find the same room.

## What failed

The first rule gave way from 90% busy with a delay of 4 ms, counted a lead as two copies, judged a taker by its last half second, and let every node rest for 5 s.
On three stores that shared one real core, leads changed hands about 40 times in 110 s, and the p99 with spells was 844 ms.

| Seen | Changed |
|---|---|
| One store read from 31% to 69% busy in successive samples, with no spell. A lull passed for room | A taker is judged by the higher of the last half second and the last three. The preferred leader must have room throughout its probation |
| Stores read about 15% with no lead, 45% with one and 68% with two | A lead counts as four copies |
| Handovers without a spell came at delays of 4 to 17 ms, and the first of a spell at 29 ms | A full node has a delay of 15 ms |
| The lead went round all three | A node that rests counts as it was at its worst, and each relapse doubles its rest |

These were changed together, so we do not know what each gained by itself.

## Measured

All of these are single runs of `fleet local --uneven` on four cores of a machine that was building other things: 3 log nodes, 3 relays, 3 stores and 4 workers,
with 2,100 devices and about 980 writes a second. **Such a cluster is too small to collapse,** since its batches grow as it slows. So the goal on 32 cores is still to be measured.

One node at a time lost 55% of its machine for 20 s. Each build had allowances from its own needs, at 60 to 70% busy.

| p99; slowest write, ms | No spell | A store | A worker | A relay | The log's leader |
|---|---|---|---|---|---|
| The build before | 104; 145 | 340; 1,204 | 127; 289 | 95; 131 | 123; 165 |
| The rule with the changes above | 79; 120 | 391; 344 | 245; 573 | 114; 264 | 231; 406 |

That was no gain, though the simulator was up to 182 ms late in the second run. The readings showed why. **Time that is taken from a sleeping node is not time busy.**
The relay used 98% of what it had left and read 5 to 28%, so it kept its readers at a delay of 20 ms. The store gave way only after 8 s, and the log's leader never.
From a delay of 7 ms a node is now at least as busy as the share of its probes that are late, and it is full from 70%.

## What the readings meet

They are soft state, and decide only where work is done. No answer depends on one.

| It meets | Then |
|---|---|
| A new leader of the log | It has no readings, rests or speeds, and has them again after one heartbeat |
| A node that says nothing | It neither gives nor takes. Elections, the balancer's checks and a line's 300 ms deal with it as before |
| The last release, and the time before the finalize | Reports carry one wait, which 0.5.0 reads as a limp. Late leaders give way by that. Nothing moves for fullness, and readers do not hear of their relays |
| Size | One reading for each worker on the log's leader, and one booking for each node that has just moved work |

Then one node at a time lost 75% (the log's leader 80%), with the same allowances for both builds. The later build has other changes too, which make it cheaper.

| p50; p99; slowest write, ms | No spell | A store | A worker | A relay | The log's leader |
|---|---|---|---|---|---|
| The build before | 20; 41; 63 | 22; 236; 502 | 22; 387; 518 | 25; 128; 342 | 72; 172; 241 |
| The final rule | 20; 49; 85 | 20; 65; 385 | 19; 328; 1,425 | 17; 43; 117 | 19; 375; 414 |
| Seconds in which deliveries took over 45 ms on average, after the spell's start | | None | 3 | None | 2 |

The store and the log's leader each handed over once, within about 2 s, and led again only after their spells. Before, the store's lead returned in mid-spell, and the log's leader stayed.
The simulator was 148 ms late in the last phase. **The worker is the worst gap:** a swap waits for a heartbeat, the keeper's tick, the balancer and each device's next request.
Shares also drifted by up to a tenth every few seconds with no spell, while the usual worker was near the 30% from which speeds are weighed.

## The return of a zone

On a quiet 32-core machine, a killed zone's return had a p99 of 420 ms and a write of 938 ms. By reading, a replica counted as caught up with 500 entries to come and any number to apply,
and writes wait for those after a handover. The lead now returns only to one that has applied all but 16. We did not measure whether that was the cause.

## Left

- This rule took moves to be free, and [they are not](a-move-has-a-price.md). Starved machines now [elect a leader](patience-that-adapts.md).
- **A failover on slow disks** and **a transaction that fetches parents over slow links** wait for steps in series, which no move shortens.
