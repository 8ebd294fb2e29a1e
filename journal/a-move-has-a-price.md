# A move has a price

**Problem.** [The one rule](one-reading-one-rule.md) assumed that a swap to a warm standby is free. It made uneven machines far worse than 0.5.0 had: a p99 of 36 s against 1 s. Half of that was the queue. This entry has the planner's half.

| Seen | Cause |
|---|---|
| With no spell, twelve workers each owned from 150 to 700 shards in turn, and one run made 27,000 swaps | A share followed the first few readings, and each change also moved places, which had to be filled |
| A taker got 300 shards in one tick, was 1.9 s late, and then lost all of its own | Each device that moves connects anew, for about 0.2 ms, or 4 to 6 s of its usual work. Nothing booked that. And a taker could be filled up to the giver's *pressure*, which a long queue makes any size |
| On 30 real machines, 50 to 290 shards moved each second, and workers were 80% busy against 58% | The same. A shard that returned was also seldom the one that had left, so each worker came to have clients on seven machines, not one or two |
| Leads changed hands 0.3 times a second there, and up to three lay on one store | Half a second with a delay of 15 ms was enough. A store with two leads gave both away at once |

## What changed

| Rule | Why |
|---|---|
| A shard counts fourfold on its taker for 2 s, and a taker is not relieved of that surcharge | The price above. A worker that is 60% busy takes about a tenth of a share in that time |
| No taker is filled beyond 95%, unless the giver's disk or links have failed | A queue shows for how long a node has had too much, and not by how much |
| Leads and shards wait until slowness has lasted about a second, or the delay is 200 ms. A relay's readers do not wait | Most bursts end by themselves |
| Shards leave only a worker that is late, and not while most have been | A full worker still answers in time |
| A node that is full of work gives at most half of it away before it is measured again | The second lead only made the next store full |
| Work returns only to a node that would be at most 65% busy, or no busier than its holder | So a slow machine that has given way stays relieved |
| Speed decides who owns a shard, and never who holds it. It is the best of four means of 5 s, and only a worker over about 70% loses share | A spell only ever slows a machine. Swaps need no filling |
| A shard that can go home does so first. Among sixteen workers or more, an idle one also fills its range anew | Its balancer then needs one worker again. On 360 machines the first deal came out scattered, each worker had 140 client peers, and nothing mended that. In the model, 120 workers that become 400 have their ranges within 20 s |
| A leader that is full but not late leaves no store with more leads than it has. A lead that has made its holder slow returns even to a store that rests | With three stores about 70% busy, the leads went round all run, and one store always led nothing |
| The log's leader stays if its own work fills it, and from 150 nodes there are always beats | While a world was imported, nobody counted as a writer. The leader made 250 rounds a second with 14 peers, and handed over 27 times in 3 minutes |
| Equal standbys are chosen by a hash | Among 400 workers, each ten neighbours had the same ten standbys, and two slow ones waited for each other |
| Quick reads follow the leader that takes the writes, and heavy ones avoid a store that has given way | They went by the map's preferred leader, which is the slow one, and tried it again every 5 s |
| On a machine of one core, whatever else runs there counts against its room | See below |

## A node does not know its own capacity

This is what is left, and our wrong guess was that time busy shows it.

| Where | Really used | The reading |
|---|---|---|
| Nodes with an allowance of CPU, stopped when they are ahead of it | 42 to 84% of it | 18 to 29%, with delays of 1 to 3 ms for all |
| Stores on real machines of one core | 71 to 79% | 40 to 64% |

A beat's work runs at full speed, and what is taken away is taken while the node sleeps. So the reading jumps from a quarter to all when the allowance runs out, and a taker looks as if it had room until it is full.
On a machine of one core the kernel's counters show the rest, and now count. **That has not run on real machines.** It only judges room, since [reporting it as the worker's own time](tern-on-machines-again.md) lengthened the beat and moved more shards.
Nothing shows an allowance or a host's limit beforehand.

| Not built | Why |
|---|---|
| Learn the capacity from the CPU used while full | A spell would teach half of it, and the lead would then stay away for minutes |
| Move a lead before any slowness, by time busy | Written and taken out. With one hot partition the load follows the lead, which would go round for ever. With one lead to a store it lowers the busiest from 80% to 71% (reckoned) |
| A store asks through two relays | It doubles the stores' relays, which fill first on many machines. A store already leaves a slow relay as a worker does |
| Swap everything away at once, as the simplest rule | That was the plan until the price was measured |

The rules were changed together, so what each gains by itself is known only from the model in `relief/tests.rs`, which now charges for arriving devices.

## Measured

One run, with the rules of the first landing: 3 log nodes, 3 relays, 4 stores and 8 workers at a tenth of Tern, about 60% busy. **Compilers and a start of 300 nodes shared the machine**, so it shows what moves, and its times are too long.

| Loses half | p50; p99; slowest write, ms | What moved |
|---|---|---|
| Nobody, on uneven machines | 32; 122; 293 | Nothing |
| A quick worker | 45; 211; 291 | Nothing. It was full, and not late |
| A worker of usual speed | 64; 549; 696 | 477 of its 545 shards within 3 s, evenly to the seven others, none of which then shed any |
| A store | 105; 1,106; 2,195 | Its leads after 1.1 s, and then on from store to store: 20 handovers in the run |
| A relay | 89; 502; 815 | Not recorded |
| The log's leader | 83; 717; 1,049 | Nothing |

Every promise was kept. **The goal of 200 ms was missed.** The rules about leads, the machine's core, ranges and beats came after this run, and have run only in their tests.
