# One thin log, with the bodies striped over partitions

## The problem

A token must name one point in a total order, or "old state plus deltas" has no meaning across rooms and streams. The
target is 5,000 events/s and 19,000 other writes/s on machines of one core, which move about 33 MB/s each. Bodies come to
about 18 MB/s before replication.

## Options

All of these were judged on paper. None was built.

| Option | Why not |
|---|---|
| One Raft log that carries bodies, tailed by everyone | The simplest, and enough for today's largest servers. But replication alone is 36 MB/s at peak, a 7 MB merge queues ahead of every room, and the data does not fit one 8 GiB disk |
| A log for each partition, with vector tokens | No second consensus round, but no total order either, and one stuck component stalls sync |
| Relays that merge, order and filter the bodies | Workers get simpler, but one late body blocks every user behind that relay |
| Copying each change into each member's inbox | Reads are cheap, but one merge becomes 20,000 rows times every member |
| A separate index of each user's rooms | Fewer questions on a cold load, but a second copy that can lag the log |
| Exclusive, leased sync shards | Needs fencing and a hand-over, and buys nothing when workers hold only soft state |
| Trusting a restarted replica's disk, as plain Raft does | Survives one dead node plus one restart, but an old disk can then lose acknowledged writes |

## The choice

A shared log in the manner of Scalog and CORFU. Partitions replicate bodies; one small group orders thin records. The
price is two consensus rounds, so two syncs of a disk in a row, for every write.

One commit is one position. We considered giving a whole Raft entry of many commits one position, which would shrink the
feed under load. But then two changes to one room could share a position, and "the commit that removes a user shows only
that" would need a second level of order inside a position. Batching happens in the transport instead.
