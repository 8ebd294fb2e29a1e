# A shorter way on real round trips

**Problem.** On 370 machines a message's median was 79 ms, and on 1,000 a command took 54 to get its position. [Nothing said where](where-the-time-goes.md#what-stands-in-the-way). The goal was a median of 50.
[The schedule](one-schedule.md) had been tuned on loopback, where a hop is free.

**Result.** In the model, a delivery's median falls from 72 ms to 55, and a command's mean from 65 to 42. [On machines](full-size-again.md#on-370-machines) they were then 58 and 34, so **the goal of 50 is missed**.

## The model

It is [the priced simulation](followers-feed-the-relays.md#the-model), with 35 relays, 90 stores, 112 workers and 16,200 commits a second. For these figures we added three things that are not in the tree: a message's way from its worker's socket to its store,
timers that are 0.3 to 1.5 ms late, and a fence for every second commit. A delivery is timed from that socket until a worker has the record. Each row is **modelled**, from one seed. A second seed moved the kept design by 1 ms.

| A command waits for, in ms | The tree of 0.6.0 | Now |
|---|---|---|
| The beat | 11.5 | 9.9 |
| Replication | 6.6 | 6.5 |
| Hops up | 7.1 | 5.0 |
| Relays' slots | 8.5 | 4.1 |
| The leader's slot | 5.1 | 2.8 |
| The log's round | 5.6 | 5.7 |
| The answer's way down | 20.7 | 8.1 |
| **All, on average** | **65** | **42** |
| **A delivery: p50; p99** | **72; 104** | **55; 76** |
| The leader sends for | 41% of its time | 17% |

Both columns send each record once. The first has no feeders. With them alone a delivery took 72 and 97 ms, so they buy the tail and not the median.

## What was kept

| Change | Without only this: a delivery's p50; p99 | Its price |
|---|---|---|
| **No pickups where the stores are far** | 63; 87 | Such a worker wakes for each request, which [was 5% of its CPU](pickups-and-batches.md) |
| **Up to eight stores' relays ask the leader themselves** | 59; 79 | The leader sends for 17% of its time, and not 13% |
| **In a cluster of 150 nodes, a round waits only for commits** | 57; 79 | A fence or a typing notice that comes just after them waits for the next round |
| A relay's ask is written before its bodies are encoded | 62; 83, but see below | One more turn of the relay's task in each beat |

**The largest loss was outside the command.** A worker read its sockets 6 and 2 ms before the beat. With a hop of 2 ms, the second pickup always missed the store's entry and the first often did, and a miss costs a whole period.
The command's own clock starts at the store, so its mean hardly shows this. A worker now keeps its shortest round trip to each store, and reads as requests come if most are 1 ms or more. The shortest cannot grow with load, so a busy worker never flips.

**The workers' asks held every commit back.** They climb through a child relay, a top relay and a feeder, and so reach the leader after the commits. Its junction weighed them like commits, and moved its slot to catch them.

The fourth row overstates what machines will gain. The model sends in the order of the hub's actions, which had the bodies first. By our reading of the runtime, it writes the last packet first, so the real ask waited only for their encoding.
The order is now explicit. For the same reason the first table's left column has the ask first too. With the bodies first it is 86 and 115 ms.

Bodies now have less time to get ahead of their records. With one stores' relay at 60% of its speed none was fetched, and at 45% one in 2,000.

## Real nodes, 3 ms apart

`fleet local workloads/tern.toml log:3 relay:30 store:6 sync:8 sim:4 --round-trip-ms 3 --scale 0.06` played on 16 cores, of which the proxies had three. **It is a single run, on a machine with a load average of several hundred**, and its p99s of 145 to 473 ms say nothing.
With 47 nodes the round still waited for fences, and each relay had one store. A switch turned the pickups on and off every 14 s.

| Means, in ms | Pickups | None | Pickups | None |
|---|---|---|---|---|
| A command, until its entry | 11.8 | 12.7 | 11.1 | 11.7 |
| The entry, until it is applied | 9.2 | 10.9 | 9.9 | 10.0 |
| Round trips between the store, its relay and the leader | 10.6 | 10.8 | 11.6 | 12.3 |
| The leader's slot | 6.1 | 6.2 | 6.7 | 6.3 |
| The log's round | 7.7 | 7.5 | 8.7 | 7.3 |
| **A command, until it has a position** | 46 | 49 | 49 | 48 |
| **A delivery's median** | 62 | 60 | 66 | 64 |
| A worker's µs for a response | 87 | 98 | 94 | 98 |

So doing without pickups took 2 ms off the median here, or 3 to 5 off the part outside the command, where the model has 8. That is hardly above the noise. These links have no jitter, so we infer that the first pickup mostly caught its beat.

## What was tried, and not kept

Most of these were played beside the earlier asks of the sixth row, which gave the same 55 and 76 ms.

| Option | A delivery's p50; p99 | Why not |
|---|---|---|
| **A period of 14 ms** | 52; 68 | Every store, worker and log node pays its fixed price 1.4 times as often. The leader sends for 23% |
| **A period of 10 ms** | 45; 60 | Twice as often, and 30%. On 1,000 machines a store with only 75 commits a second was already 40% busy. So such machines never have the room that an adaptive period would need |
| Earlier pickups, 10 and 5 ms before the beat | 59; 86 | Half of the gain, and right for only one distance. The shared clock also lags by each hop |
| Slots that minimise the mean wait, and not its square | 54; 81 | 1 ms of the median for 5 of the p99 |
| Relays that pass stragglers on at once, in place of waiting for their next slot | 1 ms less, in an earlier model | More packets for the leader, whose own slot decides anyway |
| Workers that ask half a period before the beat | 55; 76, in place of the third change | We had built it. It gained 4 ms with 60 relays and 2 with 35, but lost 3 with 20. A fixed lead suits only one tree |
| Twelve stores' relays at the top, of 60 relays | 54; 75, against 59; 79 | The leader sends for 23% and not 13%, at the size at which it was the limit |
| Bodies that travel down the tree during the round | At best 51; 72, with bodies sent for free | It needs hints on the wire, and a second packet to each reader in each beat. It is the next thing to try |
| A record that leaves while its entry is replicated | On paper | The log may not order it until it hears that the entry is committed, and that news takes the same trip |
| A follower that takes an entry for committed once it and the leader have synced it | On paper, two hops | A worker could then show what the leader's next mark does not cover |

## What stands in the way

Of the 42 ms, 25 are two syncs and the hops, 10 are the beat and 7 are slots. Half of 54 is therefore out of reach at any period: with one of 10 ms a command still takes 37.
A delivery also spends some 18 ms on its way down, through a feeder and two relays that each send to their readers in turn.

`fleet` now shows the real parts in `time.txt`: a command until its entry, an entry until it is applied, and for each role how long commits or fences gather, and how long their answer takes.
One role's answer, less the next role's two figures, is the round trip between them.

## What it meets

Nothing here is stored, and no packet changes. Only cost depends on the distances, which take an entry for each store. A relay still asks only the log or relays with earlier names, so nodes of two releases form no loop.
