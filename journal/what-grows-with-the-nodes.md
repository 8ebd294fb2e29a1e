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
| To compare signing keys, each store called every store and worker, and each worker every store. Among 150 stores and 500 workers that is 177,000 handshakes, with 500 ms for each node's | Only the first nine stores are compared with everyone, which makes 23,000. With nine stores or fewer nothing changes. The price is that a wrong key can pass while all nine are down |
| A partition is founded only in a round in which every store answers, and each of its replicas began a round every 50 ms | The rest between rounds grows by 10 ms for each node that answered. The rule itself stays, since it keeps a group that is moving from being founded twice |
| Each step of the deal, up to four a second, made every store scan its disk once for each partition, and every worker hash all slots of its duties. A worker that missed a step listed its tasks on all partitions again | A step of the deal wakes only those who ask for it: the report of warm shards, and pushers |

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
| A connection for each pair of a worker and a store | Commands go straight to the stores, and a pair has one every few seconds. It costs a store about 90 KiB for each worker |
| Each worker reads each partition's roster when it starts | That is one call for each pair, on a connection that commands need anyway. Through a relay, the same bytes would come from fewer machines |
| A workers' relay's bytes | They follow its readers, and standbys add to them. Only more relays help |

A logout no longer calls every worker: see [licences by shard](standbys-copy-from-memory.md).
