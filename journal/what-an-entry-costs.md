# What an entry costs

At Tern's peak a store leads one partition of 700 commits a second and follows two. Its whole budget is 300 µs a commit over
three copies. Two more goals: a median of 25 ms when a sync takes 5 ms, and an idle cluster at 5% of a core.

All runs shared 32 cores with compilers, at load averages of 35 to 100. Compare only figures that stand side by side.

## Each mechanism by itself

Three stores of one thread each, three partitions, 2,000 commands a second of Tern's mix. A preloaded library made each sync
sleep 0.7 ms. One run each; the first three ran together, and so did the last three. CPU leaves out flushes and compactions.

| | Entries/s | Syncs/s | Wake-ups/s | CPU a command, µs | Verdict |
|---|---|---|---|---|---|
| As it was: a beat of 8 ms | 366 | 591 | 3,323 | 442 | |
| Commit notices not merged | 373 | 595 | 3,600 | 477 | Merging stays |
| The disk does not wait 1 ms for company | 398 | 913 | 3,241 | 456 | It stays. With real syncs it was 443 against 398 |
| No beat | 597 | 742 | 3,532 | 468 | The beat stays |
| A beat of 4 ms | 483 | 735 | 3,502 | 448 | |
| A beat of 16 ms | 174 | 310 | 1,876 | 333 | Used while a node is over half busy |

We had expected to delete one of them, and each pays. The threshold of three writers was not measured again.

So an entry costs about 1.1 ms over three stores, and a commit about 240 µs besides. We looked for one large part and found
none. Of 500 µs a command, Raft's core took 37, the disk's thread 37 with its syncs faked, writing to sockets 40 and
waiting for them 25. Only fewer entries help. A beat of 16 ms adds 4 ms to a write, which is worth it only when CPU is short,
so it follows the runtime's load. That switch itself was not measured. **The budget of 300 µs is not met.**

| Not built | Why |
|---|---|
| Fixed trios of stores | With one partition a store they merge nothing: a call and a reply use different connections, and the wall clock already lines the syncs up. A dead store's work would fall on two others only |
| Sending to one follower at once, and to the other later | It saves a third of the packets, and gives up the quicker of two answers, which is what hides a slow machine |
| Filling the journal with zeros ahead, so that a sync writes no metadata | We would write into another library's file, trusting the file system's word on where its holes are |
| Several appends in flight | The disk takes one sync at a time, so the wait would only move |

## Slow syncs

200 messages a second on a default cluster. Only two syncs must be in series, but the median grew by five for each
millisecond of sync. We blamed the beat and the disk's wait for company. Without either or both it was 30.6 to 31.0 ms, against 31.2.

The cause was the fence before each write. It shared a round with other callers' records, and so waited for their sync.
Now the log's leader also asks the quorum without an entry, and sends that mark ahead to the asks that brought no records.
That costs four more messages for a round that has both kinds. An ask that carries a typing notice still waits.

| Median, ms; each pair ran together | Sync of 20 ms | 5 ms | None | Syncs in series |
|---|---|---|---|---|
| Fences wait for entries | 113 | 40 | 23 | 4.9 |
| Marks go ahead | 86 | 34 | 23 | 3.5 |

The rest above two is the sync that is under way when an entry arrives. In turns with 0.1.0 at 5 ms, the medians were 30, 37
and 38 against 53, 57 and 53. **We did not see 25 ms**, on a machine where no sync at all gave 23.

## An idle cluster

Each replica had five or six timers of its own, and each group sent heartbeats every 60 ms at its own moments. Now a node has
one tick of 100 ms for all of that, so its heartbeats to a peer share a packet.

| Three runs in turns | Share of a core | Wake-ups/s |
|---|---|---|
| 0.1.0 | 20%, 34%, 22% | 2,770, 1,930, 2,800 |
| One tick | 12%, 13%, 11% | 990, 1,180, 1,090 |

**That misses 5%.** The log's nodes and the workers take 5% by themselves, for heartbeats and checks of the log. The stores'
320 Raft heartbeats a second would go only if idle groups slept, and watched their leader's node instead. We did not build
that: openraft refuses writes once its lease has run out, and falls silent soon after. Rarer heartbeats would let a shorter stall
depose a leader.

## Gaps between packets

[A gap](congestion-control.md) followed the round trip, which also grows when a process is merely busy or paused. Fewer packets
cure neither, yet a cluster of eight nodes could hold them for 600 ms. A gap is now at most 0.5 ms for each connection of
the busier end, which by arithmetic still keeps a machine under 2,000 packets a second. We could not measure this on one
machine, and so did not delete the gaps: the collapse that they prevent needs hundreds.
