# How bodies reach workers

A message in a big room is wanted by every worker, and we feared that their fetches would
saturate the stores first.

| Option | Verdict |
|---|---|
| **Each worker pulls what its users need, in batches, from any replica** | Kept, and [later joined by a narrower form of the next](#with-hundreds-of-workers) |
| Bodies of up to 4 KiB, in rooms of 16 or more, ride in the log's record | Built in `52b75c1`, removed in `30949d3` |
| Stores push to subscribed workers | On paper. It saves the request but still encodes a body for each worker, and needs subscriptions that survive failover, with pulling kept for the gaps |

`workloads/many-workers.toml` for 10 s: 3 log nodes, 3 stores, 2 relays and 24 workers of one thread each, on one quiet
32-core machine. 500 messages/s go to 500 rooms of 100 down to 2 members. Three alternating runs; CPU is in cores for
the whole role.

| | Pulled | In the log |
|---|---|---|
| Stores | 2.10, 1.94, 2.00 | 1.69, 1.77, 1.75 |
| Log | 1.67, 1.82, 1.80 | 1.79, 1.82, 1.68 |
| Relays | 0.90, 0.62, 0.40 | 0.43, 0.80, 0.72 |
| Workers | 4.22, 4.29, 4.22 | 3.86, 4.03, 4.01 |
| Delivery, median ms | 13.1, 13.4, 13.8 | 14.0, 12.5, 12.0 |
| Delivery, p99 ms | 32.3, 29.2, 35.6 | 31.9, 29.4, 31.0 |

At this size the log is the cheaper way: it saves the stores 13% and the workers 5%, and costs the log nothing that we
can see. Latency is the same within noise. But our fear was wrong. Removing most fetches left seven eighths of the
stores' work, so writing saturates them first.

We kept pulling, because the saving falls on the roles that grow by adding nodes and the cost on the one that does not.
This part is arithmetic, not measurement. At the target's 5,000 events/s, with this workload's 36% inlined at 1.3 KB, the log's
leader would send 23 MB/s more to two followers and eight relays, and every worker would decode them all. Inlining
also puts message content on the log's disks, and is a second path beside the fetch that a new leader's records still
need. If a cluster's stores are ever bound by `FetchBodies`, letting relays cache small bodies, as they do large ones,
is the thing to try first.

A first attempt, on a machine eight times oversubscribed, showed stores' CPU equal within noise and latencies of seconds.
Starved nodes batch more, which hides the cost of a call.

## On separate machines

There our first fear was right. With 85 workers and 45 stores, a worker seldom wants two bodies of one partition at once,
so fetches hardly batch. They were about 65% of the stores' packets and 40% of the workers'. Asking the leader first or any
replica gave the same latency (p99 236 and 244 ms, against 246, on 53 machines). We ask the leader, which has the body in
memory and has it first.

We priced three ways out on paper, and at that time built none.

| Option | Why not |
|---|---|
| Bodies in the log | Every worker would receive and decode every inlined body, through relays that were already over half busy |
| Relays serve small bodies | It moves the packets from stores to relays, and adds a hop to each delivery |
| Stores push | It saves the request's packet, but the reply and its acknowledgement remain, and subscriptions add their own |

## With hundreds of workers

With 111 workers and 68 stores the median machine had used 92% of what its host gives it, so we counted packets by
connection. A worker had 4,500 a second: 2,318 with clients, 1,702 with stores and 472 with its relay. A fetch is three, the
last a bare acknowledgement. That makes about 170 µs of the host's time a packet. Such a machine moves 33 MB/s, so **a fetch
costs each side as much as 17 KB in a packet that is sent anyway**. Our paper verdict above had priced inlining all bodies of
rooms over 16, and missed that the balance depends on the body's size against the room's.

For 520 workers, in KB at that rate, summed over both ends:

| Body | Workers that want it | Pulled | Sent to all |
|---|---|---|---|
| A message of 1.3 KB in a room of 22 | 6 | 220 | 1,600 |
| The same in a room of 155 | 45 | 1,650 | 1,600 |
| The same in a room of 1,000 | 215 | 7,900 | 1,600 |
| A receipt of 0.2 KB in a room of 155 | 45 | 1,550 | 250 |

| Option | Verdict |
|---|---|
| Ask any replica, not the leader, for rooms over 300 (`720ed60`) | Kept, for bodies that do not ride. By arithmetic, the busiest room's fetches alone were half of its leader's core |
| **Behind relays, a body rides in its record if it has at most 4 bytes for each member** (`5a6ca6e`) | Chosen. With 32 workers, 37% of the bodies that they needed came that way |
| Let messages of middling rooms ride too | On paper. It only breaks even, and would put 26 MB/s on the log's leader |
| Stores push to workers that have lately fetched the room | On paper. Two packets for three, which is 9% of a worker's and 19% of a store's |
| A tier of hubs that fetch for many workers | On paper. A store makes only 70 commits a second, so the hubs' own fetches do not batch either |
| Fetch receipts late, with the next message | On paper. About a tenth of what is left, and other answers would have to force the fetch |

A record may reach the log three times, so only its first copy has the body. Every batch on the way keeps at most 16 KiB of
bodies and drops the rest, which workers then fetch. So a large room that turns hot cannot flood the log. The price is that
the log's disks and the relays' memory briefly hold such messages.

Fewer, larger machines remain the real remedy, since fetches then batch again.
