# All of Tern on machines, with room and without a zone

**The questions.** [The last run on 370 machines](full-size-again.md#on-370-machines) woke 26 polls late, while its workers were 56 to 84% busy and its stores and relays about a third.

1. Were those polls late for lack of room? Then the same machines, shared out by each role's need, should have none.
2. What does the loss of a zone do at full size? It now takes a follower that feeds a third of the relays, and moves 200,000 devices while admission watches the cluster's room. One machine holds a twelfth of Tern and
   too few relays for feeders, so it cannot show that.

The smallest cluster that answers both is again that of 370, in three zones: 3 log nodes, 27 relays, 72 stores and 138 workers of one core each, and 130 simulators.

## The run

This is one run of a plain build of `db3989a8`, with `--steps 0.5x15,1x120 --trials 1 --zone-trials kill,pause`. We added a calm minute to the workload between its restart and the zones. The quickest machines got the log, then the relays, then the stores.
The machines are not the last run's, and zones are new too, so the gain is not that of the sharing alone. No zone was cut off.

| Phase | The limit | Half | 90% | 99% | The last | Late polls | Workers: computing, sending, stolen, idle, % | Stores: the same |
|---|---|---|---|---|---|---|---|---|
| **A message at the peak** | 17 ms | **48 ms** | 76 | **153** | 2,040 | 0 | 17, 27, 2, 54 | 15, 21, 2, 62 |
| A message as a tenth of the workers die | 17 ms | 53 | 95 | 387 | 50,070 | 0 | 20, 33, 2, 45 | 18, 22, 2, 57 |
| A restart of everything, until a device polls again | 4 s | 15 s | 25 | 30 | 32 | **2** | 17, 39, 7, 38 | 19, 25, 4, 52 |
| A message as a zone is killed | 0.5 s | 88 ms | 647 | 1,704 | 11,141 | **14** | 14, 33, 7, 47 | 13, 19, 1, 66 |
| As the next is paused | 0.5 s | 109 | 1,106 | 3,310 | 12,386 | **53** | 14, 32, 7, 47 | 13, 18, 2, 66 |
| As that one resumes, 30 s later | 17 ms | 74 | 1,032 | 3,244 | 8,290 | **514** | 19, 37, 5, 38 | 19, 24, 2, 54 |

The table has all messages, and its shares of time include the absent machines. The busiest group of rooms, by which the goals go, had a p50 of **47 ms** and a p99 of **147** at the peak, against 50 and 150. The merge, the wake-up, the deaths of the log's leader,
a store and a relay, and the killed zone's return had no late poll. All 600,400 devices were compared, and every promise but Prompt was kept. Our processes took 49 cores at the peak, and a command took 33 ms.

**So with room the workload's own trials have 2 late polls, where they had 26.** The usual worker was 44% busy and the fullest 87%. The restart's slowest write took 74 s.
One message of the phase in which workers die took 50 s. No poll was late for it, and we infer that it was still under way at the restart.

**A lost zone misses 2 s by far.** The usual worker was then two thirds busy, and the slowest machines were full. The latest worker, at 0.6 of the usual speed, had a delay of 2.5 s.

### A paused zone's return is worse than its loss

This is not traced. What we saw:

- The balancer took all 46 workers of that zone for healthy for a moment after they woke, and then for down. It cut 4,641 requests. They were back 6 to 8 s later.
- The four latest workers were all of the other zones, with delays of 0.8 to 2 s.
- The returning workers copied 415,000 users. The killed zone's copied as many, with no late poll.
- 2,468 shards moved in those 30 s, against 1,758 when the killed zone returned. Workers loaded 187 accounts a second from the stores, against 43.

We would look first at whether the woken workers are given devices or shards while they still count as warm, and at whether they all copy at the same moment, which restarted ones may not.

We did not play 1,000 machines, since the restart still has late polls.
