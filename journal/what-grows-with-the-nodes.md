# What grows with the number of nodes

The aim is 1,000 small machines. This entry has what was found by reading and by starting 300 nodes at once, and what was bounded.

## Starting 300 nodes at once

There were 5 log nodes, 25 relays, 60 stores with 60 partitions and 210 workers, all new, each with one thread. They had four CPUs, which compilers used too.
That is far harsher than 300 machines, so it shows only what work there is.

| Run, before the changes below | Outcome |
|---|---|
| All nodes at one priority | After 108 s no partition had answered a query. The log was past its fortieth term, since its leaders waited 0.3 to 0.8 s for a CPU |
| `nice` 0 for the log, 2 for relays, 6 for stores and 12 for workers | All partitions were founded after about 75 s, and the 21 workers that were asked were healthy at 111 s. There were 87,731 sockets, and half of the CPU was the kernel's |

With the changes below and the same priorities, all partitions were founded at 36 s, and the same 21 workers were healthy at 56 s. There were 78,226 sockets. That is one run,
on a machine whose other load was lower, and the changes were not timed one by one. **The four CPUs stayed full**: partitions had begun 584 terms by 89 s, and the log 21.
The stores answered 15,801 reads of rosters and 25,232 listings of pushers and delayed events. A start at one priority was not repeated, and none was made on more CPUs.

| Found | Change |
|---|---|
| To compare signing keys, each store called every store and worker, and each worker every store. Among 150 stores and 500 workers that is 177,000 handshakes, with 500 ms for each node's | Only the first nine stores were compared with everyone, so a wrong key could pass while all nine were down. That is [mended](#a-second-pass) |
| A partition is founded only in a round in which every store answers, and each of its replicas began a round every 50 ms | The rest between rounds grows by 10 ms for each node that answered. The rule itself stays, since it keeps a group that is moving from being founded twice |
| Each step of the deal, up to four a second, made every store scan its disk once for each partition, and every worker hash all slots of its duties. A worker that missed a step listed its tasks on all partitions again | A step of the deal wakes only those who ask for it: the report of warm shards, and pushers |

## A second pass

The same 300 nodes were started at one priority, each on one core, while compilers took over half of those cores. **Neither build came up.**

| | CPUs; time | The log's terms; partitions' | Workers' failed calls | CPU of stores; workers, s |
|---|---|---|---|---|
| Before: a new cluster | 8; 63 s | 13; 0 | 454,000 by 78 s | 86; 117 |
| Before: its restart | 8; 62 s | 18; 64 | Not read | 130; 189 |
| With [patience](patience-that-adapts.md) and the first five changes below: new | 16; 52 s | 5; 45 | 3.7 million by 105 s | 80; 185 |
| Its restart | 16; 52 s | 4; 67 | 2.7 million by 67 s | 93; 228 |

So leaders stayed, and **the workers' search for rosters took the stores' time**: each looked for sixteen partitions at once, the same sixteen, before any had a leader. The last three changes answer that.
[With them it comes up](#a-third-pass). On real machines, the build of the last two rows had 220 nodes healthy 12 s after they started at once.

| Found | Change |
|---|---|
| A frontier holds the whole map, about 100 KB at 700 nodes (reckoned). Each store asked for up to 50 a second while it started, and its jobs and each logout still do | A caller names its last one, and gets the map's changes |
| Signing keys | A node starts once it has seen its key on one that has started, or has asked everyone. So all that have started share one key, whoever is down. Only the first nine that are up ask everyone |
| Each change of the map made a worker hash every slot against every worker, and a store scan its disk for every partition. A worker that skipped a version listed its pushers on all partitions | A slot stops at the first better worker. A store looks only at its own partitions. Skipped versions are replayed from the feed, and lists are 4 ms apart |
| After a restart a worker could bar its predecessor's licence on every partition, although it knew that one to be dead: 60,000 commits | It only retires it |
| A replica that waited for a second asked every store. A lender was drawn from all workers at each try. A handshake of over 3 s began again | The wait grows with the stores. A worker has four lenders for 10 s. A handshake has 10 s |
| Workers looked for rosters, and for the archive of keys, before any partition had a leader | They wait for the end of the provisional reign, and go through the partitions in their own order |
| They asked sixteen partitions at once | Four, from 128 workers |
| Each worker asked the log's leader whether the cluster may act as the server, ten times a second while it started | Relays ask for them |

| The last frontier and the deal's readings meet | |
|---|---|
| Forks, readers, removal, credentials, moves | Nothing. They hold no user's data. A logout's list of licences is as fresh as before, since the fence is the same |
| Retries | They are reads |
| Failures | Changes are sent only if the caller's frontier is of the same history. After a rollback, a restore, a split or 64 changes it gets the whole map |
| Rehearsals | A relay's answer about acting as the server is from a call that began after the question |
| Size | One frontier for each node, and four means for each worker on the log's leader |
| Upgrades | Before the finalize the whole map is sent, and workers ask the log themselves. Nodes of 0.5.0 answer about their keys as before |

## A relay's peers

A stores' relay handed parcels to every workers' relay, in each beat. At 225 µs for a peer, 40 of those and its stores take 54% of a small machine, and more relays make it worse.

It now hands them to the twelve top relays. A further relay tells its parent its wants, and gets parcels in the packets of the feed, which it was sent anyway.
With 10 stores' relays and 40 others, that is 120 sideways packets a beat instead of 400.

The price is the parents' bytes. By reckoning a child takes 5 MB/s at Tern's peak, and a small machine sends 27, so a parent got four children and not six.
[That was still too many](#the-bytes-of-the-tree). The seeded simulation shows that twelve relays take
parcels, and that over 98% of the wanted bodies still come with their records, also in a tree of three levels. Clusters of up to 15 relays do not change, and nor does any before the finalize.
If the parents turn out to fill first, `takers_of_parcels` is the one place that decides.

## The bytes of the tree

On [360 machines](the-redesign-on-machines.md#all-of-tern-on-360-machines), at Tern's peak, the feed was 1.3 MB/s for each reader, of which we reckon half to be typing. All bodies together were about 7.3.
A parent now has three children, and the stores have three relays at the top. The last column is reckoned from the others, for 3 log nodes, 60 relays and 288 workers.

| MB/s that it sends | Measured, with 5 log nodes, 35 relays and 120 workers | Reckoned |
|---|---|---|
| The log's leader | 26, to 16 relays and 4 followers | 22, to 15 and 2 |
| A parent | 26, to four children | 18, to three |
| A relay of workers | 18, to five | 20, to eight |
| A relay of stores | 12 | 11 |

With 3 log nodes, 35 relays and 112 workers, the next run measured 21 for the log's leader and 20 for a parent, and it did not collapse when the leader died.

Sixty relays are the most that fit in two levels. In a third, a parent's children want nearly all bodies, and it is back at 22 to 26 MB/s.

| Option for the log's leader | Verdict |
|---|---|
| Three top relays for the stores, not four | Chosen. If there are only four, all stay at the top: in the seeded simulation the hop took the p99 of twenty relays over its bound, to 47 ms |
| Nine top relays for the workers | On paper. Only 27 would then serve workers, and be full instead |
| The stores' relays do not follow the feed | On paper. It saves 4 MB/s, but they answer for the map and the frontier from it |
| A shorter record for typing | On paper. It would gain most, and needs a format |

## A third pass

Three log nodes, 45 relays, 90 stores and 162 workers of `5db284ca` were started at once by `fleet local`. Each was pinned to one of 15 cores, on a machine that also compiled. The load was a hundredth of Tern. This is one run.

| | |
|---|---|
| A new cluster, until every node is healthy | 20 s |
| A restart: half of the stores and workers; all | 7 s; 10 s |
| The log's leader is killed, twice: the slowest write | 403 and 481 ms |
| A parent relay is killed: the same | 114 ms |
| Bodies fetched a second, of about 3,400: before; in those trials; after each | 3.0; 3.3 to 5.5; 0.4 and 0.9 |
| Promises | All were kept, and every device was compared |

Reading the code for 1,000 machines then found two faults that such a run cannot show.

**A slow election still took the tree apart.** A reader stays with its relay if its trial was held for 100 ms. But it first tries the log itself 800 ms after an ask, so an election that ended just then held no such trial.
Now a spare's answer also counts against the log if it names a new era. These are seeded simulations of 40 relays, with elections of 750 to 1,050 ms.

| Seeds 0 to 2 | Before | After |
|---|---|---|
| Nodes that wrongly moved to the log | 0, 14 and 23 | None |
| Bodies fetched, of about 16,000 | 150, 529 and 796 | 29, 0 and 0 |
| The slowest write, s | 1.06, 1.16 and 1.16 | 1.04, 1.24 and 1.18 |

The rule is only for spares, so that it adds nothing to the loss of a zone, in which another of a node's own relays answers.

**The simulator's first slice told every slice of each worker's fall.** A restart of 288 workers under 432 slices would have cost it 124,000 packets. It now stops after 400 in a quarter of a second, and the rest goes with the regular answers.

## Not bounded

| What | Why it was left |
|---|---|
| A connection for each pair of a worker and a store | Commands go straight to the stores, and a pair has one every few seconds. It costs a store about 90 KiB for each worker, so 36 MB with 400, and one that is idle for five minutes closes |
| Each worker reads each partition's roster when it starts | That is one call for each pair, on a connection that commands need anyway. Through a relay, the same bytes would come from fewer machines |
| Workers' reports of warm shards, and their requests for a licence's scope | Each goes to the log's leader as a call of its own, up to six a second for a worker, but only while its holdings change |
| The reads of a huge room's members, in first syncs | They all go to one trio of stores, which took 100 s for 200,000 |
| A workers' relay's bytes | They follow its readers, and standbys add to them. Only more relays help |

A logout no longer calls every worker: see [licences by shard](standbys-copy-from-memory.md).
