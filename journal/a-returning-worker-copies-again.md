# A returning worker copies its users again

## The problem

A killed zone returned at a p99 of 62 ms, but a paused one at 401 and one that was cut off at 279. The goal is 200. A killed worker comes back empty and copies its users.
The others come back with their cache, read every record that they missed, and fetch those commits' bodies.

All figures below are from a twelfth of lived-in Tern on ten cores, with a zone away for 21 s. **Builds shared the machine, at a load of 120 to 270 on 32 cores.** So the counts are good, and the times are rough.

## Where the time went

The return's p99 comes from one stall of 0.3 s or more, in its first second or two. We paused the zone's parts one at a time, and read each node's CPU every 100 ms, in one run.

| What returned | The worst second's mean; slowest delivery, ms | Work for the others |
|---|---|---|
| Four workers | 55; 175 | Each of three stores took up to a fifth of a core more, for 0.5 s |
| The store | 51; 208 | Its two peers took up to a quarter of a core more, for 0.7 s |
| The log node and the relay | 37; 107 | The log's leader took a seventh of a core more, for 0.2 s |
| All of them, in another run | 91; 350 | |

No part stalls the cluster by itself. Together, two stores serve the fetches while they also bring the third up to date. Most of those bodies must be rebuilt from rows, and their number grows with the load.
At 2.5 times the peak the stores rebuilt over 90,000, one of them committed 475 writes in 5 s where it had committed 13,000, and two partitions had no leader for 2.8 s.

## The options

| Option | Verdict |
|---|---|
| Fetch the backlog in pieces over 1.5 s | Written, and dropped before it was timed. At 2.5 times the peak the rebuilding takes the stores several seconds of CPU, however it is spread |
| Rest between pieces for as long as the last took | On paper. Two dozen such fetchers still fill a store |
| Begin the whole cache anew, as after a gap in the feed | On paper. Each poll that the balancer has given up would load its user from the stores, and the rosters would be fetched again |
| **Forget only the users and their rooms, and fail their polls** | Chosen. The worker routes the missed records as before, wants none of their bodies, and fills as a restarted one does |

That happens if a batch is over 3 s old and has over 2,048 records, the worker owns no shard, and each of its other shards has a live source. It adds no new state: a sweep forgets idle users and deserted rooms in the same way,
and a stalled feed fails parked polls in the same way. The price is that the other zones' shards lack this standby for the 10 to 15 s of the fill.

## What it gains by itself

The builds were `5db284ca` and a slightly later one with this change. Each played two returns at the peak, in turn. Every promise was kept.

| | Before | After |
|---|---|---|
| Bodies that the workers fetched | 44,001; 53,262 | 355; 568 |
| Bodies that the stores rebuilt | 22,967; 45,512 | 5; 10 |
| The return's p99, ms | 291; 346 | **270**; 102 |
| Its slowest delivery, ms | 696; 827 | 926; 240 |

Two more returns of the new build had a p99 of 251 and 532 ms, while the machine was so busy that the peak itself had 309.

At twice the peak, the old build fetched 91,000 bodies, and the mean of the return's worst second was 1,722 ms. The new one fetched under 1,000, and its first five seconds had means of 270 to 337 ms.
That run was spoilt, though. It had fallen behind before the return, and 14 s after the return every process stalled, the simulators by 1.6 s. Prompt broke 62 times, and we put that down to the machine.

**The goal is not shown to be met.** The first zone's return still had a stall of about 0.5 s, in which no body was fetched and the other workers were idle. That zone had held the log's leader. The stall has not been traced.
A zone that is cut off takes the same code, and was not played again.

## Other trials

These are single runs of `5db284ca`, in the same conditions.

| Trial | Slowest delivery; write, s | p99 while away; on return, ms |
|---|---|---|
| Two of twelve workers are killed | 1.28; 1.28 | 78; 293, in which one stall of all disks fell |
| A zone is killed at 2.5 times the peak, which leaves the workers 72% busy | **2.33**; 1.35 | **205**; **244** |
| Then another is paused | **45; 45** | **7,799; 18,612** |
| A zone is paused at twice the peak, which leaves the workers 69% and the stores 73% busy | **3.95; 2.87** | 185; **3,097** |

Every promise was kept in the last three. The first run was stopped before its devices' final comparison. Three partitions cannot be shared evenly by two stores, so at 2.5 times the peak one store was full, and refused writes until the zone returned.

A rolling restart in that first run had a p99 of 85, 94, 96 and 121 ms for the log, the relays, the stores and the workers, and its slowest delivery took 0.31 s. The nodes restarted 8 s apart, and a worker needs about 8.5 s, so two overlapped.
