# At full size, after the leader's and the restart's fixes

## A restart on one machine

This is a twelfth of lived-in Tern with 30 rooms for each account (`--rooms 1 --steps 0.5x15,1x60 --node-trials all`), on a quiet machine. Plain builds of 0.6.0 and of `f9e2c77b` took turns, each under its own simulator.
The second has admission, the cheaper loads and the first fixes of the leader together, so none has its gain by itself. It still sent each partition's loads to one replica, which was taken out afterwards.

| | 0.6.0 | `f9e2c77b` | Goal |
|---|---|---|---|
| The peak: p99, ms | 45, 47, 49 | 49, 49, 49 | |
| The same in the slowest group of rooms | 205, 215, 249 | **242, 143, 258** | 115 |
| Busy cores | 2.48, 2.77, 2.77 | **2.80, 2.82, 2.81** | No more |
| Events to other servers: p99, ms | 216, 216, 217 | 243, 244, 244 | |
| The restart: all poll again, s | 24.6, 24.1, 30.9 | 19.3, 19.5, 20.4 | 30 |
| The slowest write, s | 32, 39, 45 | **48, 48, 48** | |
| Refusals: p99, s | 20.6, 20.6, 21.0 | 2.2, 2.3, 3.2 | |
| The 20 s afterwards: p99, ms | 48, 54, 1,171 | 231, 239, 3,867 | |
| Late polls | None | None | None |

Devices are back a fifth sooner, and writes later, since the limit on messages rises more slowly than the hold ended. That is the price of not flooding the late workers, and a small cluster gains nothing for it.
The simulators' own CPU rose with ours from run to run (1.55, 1.73, 1.72 against 1.68, 1.70, 1.74), so we take the first run's 2.48 cores for the machine, and this build's calm peak for 1 to 2% dearer.
**The slowest group is not mended** by [sparing a first message its fences](bugs/federation/a-rooms-first-message-passed-two-fences.md), so it has another cause.

## Lost zones on one machine

This is the same twelfth with ten rooms for each account (`--steps 0.5x15,1x60 --zone-trials kill,pause,cut --away-s 15`), in turn with 0.6.0 on another quiet machine. The newer build is the one that ran on 370 machines. Every run kept every promise.

| | 0.6.0 | Now | Goal |
|---|---|---|---|
| The peak: p99, ms | 50, 50, 51 | 54, 55, 54 | |
| The same in the slowest group of rooms | 187, 213, 159 | **168, 185, 182** | 115 |
| Busy cores | 2.88, 3.02, 2.90 | **3.32, 3.35, 3.22** | No more |
| Of those, on stores | 0.76, 0.79, 0.80 | 0.98, 0.99, 0.95 | |
| A zone is killed: slowest delivery; write, s | 1.2, 1.3, 1.4; 0.7, 0.8, 0.7 | 1.4, 1.5, 1.8; 0.9, 0.9, 1.0 | 2 |
| The next is paused | 2.4, 2.2, 2.9; 2.1, 1.8, 2.0 | **2.1, 2.6, 2.4**; 1.9, 1.7, 1.9 | 2 |
| The third is cut off | 3.0, 2.9, 2.7; 2.8, 2.5, 2.5 | **2.5, 2.7, 2.4; 2.1, 2.5**, 1.9 | 2 |

A cut costs about 0.4 s less, a kill a little more, and the goal is missed. **The calm peak is 12% dearer here, and the stores 24%.** The runs above did not show it.
We later found that [a world's merges](a-regression-that-was-a-world.md) can make such a difference on the stores.

## On 370 machines

**The question.** [The last runs](the-redesign-on-machines.md) woke thousands of polls late, and their median was five times its limit. The cures were built against a simulation with a price for sending,
and against clusters on one machine, where a peer costs nothing and the feed is a twelfth of the whole. Do they hold with the whole feed, on cores that pay for each peer, and where does a command's time go there?

The smallest cluster that answers it is the last one of 370, so that the figures compare: 3 log nodes, 35 relays, 90 stores and 112 workers of one core each, and 130 simulators.
The simulators were full in that run, and their lateness counted against the server, so this time each has two cores.

**The cures hold, and three goals are still missed.** This is one run of a plain build, with `--steps 0.5x15,1x120 --trials 1`. Of the 240 machines for nodes, the quickest got the log, then the relays, then the stores.
The build lacked only a few later mendings of presence and sliding sync, which this workload does not use. The machines are not the last run's, the simulators are stronger, and all changes came at once.

| | p50; p99, ms | Slowest write, s | Late polls | The last run's p50; p99; late polls |
|---|---|---|---|---|
| Half the peak, 15 s | 62; 206 | 0.9 | 0 | 67; 113; 0 |
| The peak, 120 s | **58; 214**, against 50; 150 | 1.5 | 0 | 79; 224; 0 |
| A merge deletes 20,000 members | 59; 272 | 1.2 | 0 | 105; 1,286; 3 |
| 200,000 polls wake | 59; 223 | 2.3 | 0 | 85; 705; 22 |
| The log's leader dies | 64; 479 | 0.7 | 0 | 94; 1,163; 32 |
| A store dies | 60; 189 | 0.7 | 0 | 87; 778; 6 |
| A relay dies | 57; 175 | 0.5 | 0 | 84; 586; 0 |
| A tenth of the workers die | 83; 1,073 | 3.4 | **14** | 147; 4,424; 153 |
| Everything restarts, and the 20 s after | The last device polled again after 35 s | 83 | **12** | 51 s; 3,334 |

All devices were compared, and every promise but Prompt was kept. Prompt broke 26 times, where it had broken 3,715 times. Our processes took 51 cores at the peak, against 56.

- **The log is out of the tail.** Its leader sent 4.6 MB/s and not 21, each follower sent 7.7, and their machines were 30 to 36% busy. From the first syncs on, the lead changed only when its node was killed.
- **A command takes 34 ms and not 54**, which is less than the model's 42.
- **Nobody was flooded after the restart.** All 112 workers limited messages, and two thirds of them stopped within the same ten seconds, about a minute after the kill.
- Workers fetched 70 to 400 bodies a second in every phase.

[Where the time goes](where-the-time-goes.md) has the table, and what stands in the way.

### Not traced

- 22 of the peak's 161,000 checked typing notices, receipts, markers and key changes were counted as arriving after more than 3 s, the last after 19. The judge faulted none. A notice that ends before it was due needs no answer, and may be counted at the next one, but we did not look.
- During the merge, a tenth of the messages of that room itself took over 2.3 s, and the last 4.8.
- Shards moved five times a second at the calm peak, and 67 times a second while a tenth of the workers died and returned.
- As the cluster started, the log's lead was handed over twice with a delay under 2 ms, besides once when it was late.
- On 19 simulators the host took most of the CPU at times. Leaving the late slices out hardly changes the p99.

We did not play 1,000 machines, since these have not met the goals.
