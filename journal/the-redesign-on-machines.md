# The redesign on machines

## A quarter on 30 machines

**The question.** On one machine the [redesign](warm-shards-one-queue-one-reading.md) takes a quarter less CPU than 0.5.0, and loses a worker far more quietly. But loopback charges nothing for a peer,
and a standby, a quicker health check and a longer list of holders are all more peers and more packets. Do the gains hold on machines that [pay for each peer](what-a-small-machine-pays-for.md)?

The smallest cluster that answers it gives each node the target's load: a quarter of Tern on 3 log nodes, 2 relays, 7 stores and 18 workers of one core each, as [before](tern-on-machines-again.md).
Both builds play on the same machines in turn, under one simulator.

**They did not hold: the redesign was worse than 0.5.0.** These are single runs of plain builds, on `tern.toml` with 100 s of the peak and all its trials. The third column has only the [queue that sets no rate](one-queue-by-own-delay.md) besides.
These hosts were slower than those of the earlier quarter, where 0.5.0's forerunner had a p99 of 259 ms.

| | 0.5.0 | `780b6008` | With the new queue |
|---|---|---|---|
| Half the peak: p50; p99, ms | 53; 473 | 98; 1,180 | 80; 1,122 |
| The peak: p50; p99, ms | 98; 4,391 | 193; 7,045 | 243; 8,389 |
| The slowest write at the peak, s | 29 | 33 | 34 |
| Prompt broke at the peak; in all | 0; 94 | 226; 2,673 | 519; 1,047 |
| The workers' machines at the peak, % busy | 61 | 81 | 81 |
| Of that: our code; our system calls; the tunnel; stolen | 21; 8; 31; 1 | 19; 9; 40; 13 | 19; 9; 41; 13 |
| The stores' machines, % busy | 73 | 66 | 75 |
| Shards moved a second, over the whole play | 6 | 84 | 77 |
| After a restart of everything, the last device polls again, s | 64 | 111 | 180, and 3,708 requests were given up |

Our own code took no more than before. The machines were fuller because of what it made them do.

- **The dealer moved 10 to 290 shards a second all through the run.** The plan took a move to a warm standby for free, and on loopback it nearly is. Here each shard brings its new owner connections from another
  balancer, and so another peer in every burst. In one sample a worker had clients on more than seven machines, and its tunnel sent 4,200 messages a second, against 1,300 under 0.5.0. Fuller machines then caused more moves.
- **The stores were the limit in both builds.** The fullest often had no idle time for seconds, and a command took 89 ms on average, or 162 under 0.5.0.
- **After a restart, a device costs more the longer it has waited.** Each of its changed rooms takes up to four reads, which no other device shares. The stores refused 2,300 reads a second, and 7,300 with the new queue, and each was asked again.

The rig of one machine had shown none of the first and last, since it charges nothing for a peer, and its stores have room after a restart.

## All of Tern on 360 machines

**The question.** The run on 1,000 machines can be paid for once. What breaks only with the whole feed, a tree of relays, hundreds of nodes that start at once and simulators of one core, now that shards stay at home?
And where does the time go at full size? A quarter has a quarter of the feed and no tree, and one machine cannot hold 600,000 connections. These machines also open their links lazily once there are over 256 of them.

The smallest cluster that asks all that has 5 log nodes, 35 relays, 60 stores, 120 workers and 140 simulators, each on one core but the conductor, which has two. A node then has about half of the target's load.
