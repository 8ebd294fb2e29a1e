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
**The start of 300 was not repeated with them.** On real machines, the build of the last two rows had 220 nodes healthy 12 s after they started at once.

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

The price is the parents' bytes. By reckoning a child takes 5 MB/s at Tern's peak, and a small machine sends 27, so a parent now has four children and not six.
100 relays therefore have 63 that serve workers, where they had 68. **This is reckoned, and has not run on real machines.** The seeded simulation shows that twelve relays take
parcels, and that over 98% of the wanted bodies still come with their records, also in a tree of three levels. Clusters of up to 15 relays do not change, and nor does any before the finalize.
If the parents turn out to fill first, `takers_of_parcels` is the one place that decides.

## Not bounded

| What | Why it was left |
|---|---|
| A connection for each pair of a worker and a store | Commands go straight to the stores, and a pair has one every few seconds. It costs a store about 90 KiB for each worker, so 36 MB with 400, and one that is idle for five minutes closes |
| Each worker reads each partition's roster when it starts | That is one call for each pair, on a connection that commands need anyway. Through a relay, the same bytes would come from fewer machines |
| A workers' relay's bytes | They follow its readers, and standbys add to them. Only more relays help |

A logout no longer calls every worker: see [licences by shard](standbys-copy-from-memory.md).
