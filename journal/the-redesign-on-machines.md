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

**It found two faults that fewer machines had hidden, and a restart that does not end.** These are single runs of a plain build of `681b52eb`, on the same machines and world.
[Where the time goes](where-the-time-goes.md) has the second run's table.

| | First run | Second run, with even ranges |
|---|---|---|
| Half the peak: p50; p99, ms | 97; 549 | 88; 354 |
| The peak: p50; p99, ms | 586; 4,293 | 144; 1,982 |
| Prompt broke at the peak | 1,531 times in 100 s | 13 times in 75 s |
| The workers' and the simulators' median machine, % busy | 90 and 96 | 65 and 59 |
| Packets for a delivery | 4.6 | 2.7 |
| The trials | Stopped after the merge | Collapsed once the log's leader had died |
| Devices compared | None | None: we stopped it 100 s after the schedule's end, still far behind |

No promise but Prompt was reported broken, but neither run reached its closing comparison.

**The deal was scattered.** In the first run each worker's 34 shards lay in as many ranges, so it had clients on all 140 simulators, and every response was a lone packet. The shards had moved while the accounts were made, at 56 a second,
and nothing brought one back to a home that no longer held it. For the second run we removed all workers and started them under new names, which deals afresh. [Idle workers now take their ranges back](a-move-has-a-price.md).

**Without beats the log's leader is full.** Imports and first syncs count no writers, so it ran 250 rounds a second with 14 peers. Whichever node led was 90 to 100% busy and handed over, and the log reached term 28 in three minutes.
A large cluster now always has beats, and a leader that its own work fills stays.

**A failover of the log took the tree of relays apart.** Fetched bodies rose from 2,000 a second to 90,000, and then to 180,000, and stayed there until the restart.

- While the log is silent, every reader tries other sources, and after 800 ms its spares too. All are answered at the same moment, and a parent relay needs two more trips than the log itself. So readers moved.
- Six of the sixteen child relays then took in 1.5 MB/s, which is the feed without bodies, where they had taken 6.9. We infer that they were reading from the log. Since [only twelve relays take parcels sideways](what-grows-with-the-nodes.md), such a relay gets none.
- The log's leader was already sending 25 to 30 MB/s, which is all that such a machine can. More readers made it late, it handed over nine times in 40 s, and each handover moved more readers.
- A reader returned only if the planner found room at its first choice, which we think none then had.

Now a reader whose trial was itself held for 100 ms gives its relay another 300 ms, once for each ask, and one on a spare always goes back. In the seeded simulation, with the leader dying every 3.5 s, 4% of the bodies were fetched before, and under 2% after.
That simulation has no limit on bytes, so it shows the wandering and not the collapse. **None of these three fixes has run on machines.** The price is 300 ms for a reader whose relay fails together with the log's leader.
Our first rule went by how long the trouble had lasted. A second model, reading it, saw that it took hung relays for a silent log, and so doubled that failover.

**After a restart of everything, half of the devices polled again within 55 s, and the rest took up to 180.** The cluster was already behind when it restarted. The stores answered 80,000 reads a second, three for each changed room and device, and refused 63,000 more.

### For the run on 1,000

| Seen here | So |
|---|---|
| Starting the machines took 4 minutes, and copying a program of 175 MB 4 more | Copy it compressed |
| The world took 7.5 minutes. We blamed the forked rooms, but [one trio of stores had collapsed](making-a-world.md) under the imports | That is 125 core-hours on 1,000. Make it before most workers are added |
| First syncs took 110 s, with the log's leader full and the other machines 40% busy | The beats should shorten that |
| Parent relays sent 27 MB/s, the log's leader 25 to 30, and a relay with five workers 19 | No more than seven workers for a relay. A parent should have three children, not four. Give the log and the parents the quickest machines |
| Leads of partitions moved 2.4 times a second at the peak | See whether the stricter rule for handovers ends that |
| Each machine sent its results to the conductor. They came to 35 MB, and merging took under a minute on one core | About 100 MB on 1,000 |

## Again on 370 machines

**The question.** The run on 1,000 can be paid for once, and a collapse must be mended first. Does the tree of relays now outlast the death of the log's leader, does the restart end, and is the tail at the peak the stores'?
All three showed only with the whole feed on machines that pay for bytes and peers. So this is the last cluster's size, with 90 stores for 60. It also rehearses a quicker start, and the closing comparison, which no run at full size has reached.

**The collapse is gone, and all 600,400 devices were compared.** This is one run of a plain build of `69be7ac3` with the batched reads of `e13fffe3`, on 3 log nodes, 35 relays, 90 stores, 112 workers and 130 simulators.
The first simulator had four cores. Each machine timed a fixed piece of work first, and the quickest got the log, the next the relays, and the next the stores. That, the layout and a dozen changes differ from the last run at once, so none has its gain by itself.

| | p50; p99, ms | Slowest write, s | Prompt broke | The last run's p99; Prompt |
|---|---|---|---|---|
| Half the peak, 15 s | 67; 113 | 0.3 | 0 | 354; 0 |
| The peak, 60 s | 79; **224** | 1.7 | 0 | 1,982; 13 |
| A merge deletes 20,000 members | 105; 1,286 | 3.9 | 3 | 1,917; 29 |
| 200,000 polls wake | 85; 705 | 6.2 | 22 | 1,663; 55 |
| The log's leader dies | 94; 1,163 | 5.7 | 32 | Collapsed |
| A store dies | 87; 778 | 3.3 | 6 | |
| A relay dies | 84; 586 | 2.4 | 0 | |
| A tenth of the workers die | 147; 4,424 | 66, which the restart cut | 153 | |
| Everything restarts, and the 20 s after | The last device polled again after 51 s | 115 | 3,334 | Over 180 s |

Exact, Fresh, Monotonic, Ordered and Private were kept. Prompt broke 3,715 times in all, counting those after the last phase.

- **The relays stayed.** The log's failover made workers fetch 300 bodies a second, and not 90,000. The log's leader sent 21 MB/s, and the fullest relay 22.
- **The tail was the stores'.** With 90 of them on quicker machines, their longest delay at the peak was 35 ms, and not 900. No lead moved.
- **From the merge on, the simulators were the limit.** A tenth of them were over 80% busy and several at 100%, with a third stolen, and those were the slowest slices. Their lateness counts against the server. The run on 1,000 has three times as many.
- **After the restart the stores had room, and the workers and simulators had none.** Most late polls came when the messages that had been held back arrived on top of the peak.
- **The start is cheap now.** The world took 3 minutes and not 7.5, first syncs 1 and not 2, and the closing comparison 7 s. The program went from machine to machine along a tree, in under half a minute.

**A wrong guess, and a wrong counter.** Packets for a delivery seemed to rise from 2.8 to 3.7 at the merge, and we suspected scattered shards. But each worker's count doubled at its own moment, and its bytes did not change.
`fleet` took the link with the most packets since the machine started, which was the tunnel's outer one until the inner one overtook it. It now takes the busiest link of each second. So a delivery takes 3.7 packets, and the lower figures of earlier runs on machines may count the tunnel's messages instead.

## On 1,000 machines

**The question.** Does Halyard keep its promises for all of `workloads/tern.toml` on 1,000 machines of one core? No smaller cluster has 60 relays, over 200 partitions, or simulators with room to spare.

**It ran to its end, all 600,400 devices were compared, and every promise but Prompt was kept. Prompt broke 216 times, and the peak's p99 was 1,147 ms against a goal of 250.**
This is one run of a plain build of `43cc795b`, on 3 log nodes, 60 relays, 216 stores, 288 workers and 433 simulators, placed as above. The peak lasted six minutes and not ten, so that a slow start could not cost the verdict.
We read every node's metrics once during the peak, and sampled two log nodes with `perf` for 25 s each. The 567 nodes were healthy 19 s after they started at once.

| | p50; p99, ms | Slowest write, s | Prompt broke |
|---|---|---|---|
| Half the peak, 15 s | 99; 285 | 0.7 | 0 |
| The peak, 360 s | 91; **1,147** | 4.9 | 0 |
| A merge deletes 20,000 members | 84; 745 | 1.5 | 0 |
| 200,000 polls wake | 74; 313 | 0.7 | 0 |
| The log's leader dies | 281; 6,783 | 18.6 | 0 |
| A store dies | 109; 4,653 | 16.7 | 4 |
| A relay dies | 73; 176 | 0.6 | 0 |
| A tenth of the workers die | 92; 623 | 3.2 | 5 |
| Everything restarts, and the 20 s after | Half polled again after 31 s, and the last after 109 | 156 | 199 |

The other eight late polls came after the last phase.

### The miss at the peak is the log's leader

- The mean latency was over 250 ms in 39 of the peak's 360 seconds. **29 of those lie within seven seconds before, or three after, a moment at which a full leader lost the lead.** There were six such moments. We did not trace the other ten seconds.
- A leader took 35 to 44% of its core, against 27% with 240 nodes. With its tunnel, its machine was mostly 70 to 90% busy, although the log had the three quickest of all machines. When its host took 15 to 25% besides, nothing was left, and its line grew to about 90 ms.
- Each time it handed over. **But the lead went back to the first log node five times**, after 10 to 70 s, and that node had five of the six spells.
- A flat profile of a leader, of about 600 samples, has no hot spot. Allocating, copying and comparing take over a fifth, and no function of ours 2%.
- While the third log node led and nothing else went wrong, which is the phase in which a relay died, the p99 was 176 ms. That is 15 s, so it hints at what the other machines could do and proves nothing.

### The death of the log's leader cost 0.4 s, and its aftermath 15

The third log node led 0.4 s after the kill, and the next five seconds were normal. Then the lead was handed back to the first node, which was full at once. It passed the lead to the node that had just restarted, and that one back to the third.
Writes took seconds from then until 15 s later, which covers the store's death. Workers fetched 81,000 bodies a second meanwhile, and 33,000 to 40,000 around two of the peak's handovers, so readers still move when a leader is slow and not silent.
Unlike on 360 machines, they all came back.

### The restart is slower than on 370

Devices were back after 109 s and not 51, with the stores' usual machine half idle on average. A worker has a 2.6 times smaller share of the devices here, and 2.4 times as many partitions to ask, so we infer that few of its reads share a batch.
When the held messages came, workers and stores were 85 to 100% busy, the stores' top relays were seconds late, and workers' calls failed 200,000 times a second. We did not trace which of those came first.

### What we would do next

| | Why |
|---|---|
| Let the log's lead stay where it is, unless that node is slow | Returning it gains nothing, since a log node has no other work to even out. It caused the 15 s above |
| Feed fewer relays from the leader, or feed them from its followers | The leader sends 21 MB/s to seventeen peers, its tunnel takes about as much as our process, and the followers are 85% idle |
| Release held messages at a pace, after a restart | Most late polls of both runs came then |
| Use fewer machines | 567 nodes took 101 cores for the traffic that 240 carried on 56, and were slower. A machine pays for each peer and beat, whatever its share of the work |

None of these is built. The wrong guess was ours: we had reckoned the leader's bytes, which held, and not its CPU. We also took 27 MB/s for every machine's limit, but the quickest sent 72 during the import.
