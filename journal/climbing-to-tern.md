# Climbing towards the whole of Tern

## The workload

Tern is our name for the target population: 2,000,000 accounts with 600,000 devices. It is given as
totals: 5,000 events/s making 260,000 deliveries/s, and 19,000 other writes making 140,000. With 0.3
devices an account, an event must reach about 170 members on average, while most of 300,000 rooms are tiny. One Zipf law
over all rooms cannot give both, and the goal is stated for rooms up to and above 300 members. So `tern.toml` has a group
for each size class, and a test holds its totals within 5% of the target's.

`--scale` first suggested itself as "fewer rooms, same sizes". On paper that keeps the largest rooms and drops the small
ones, and at a twentieth it makes 2.7 times too many deliveries in the large group. Room k now takes the size that room
k / scale had. At a tenth, messages reach 12% fewer devices than in proportion.

Registration without a password made 200,000 accounts in 17 s, so our runs used that, though the simulator can also use
the bulk admin API. Joins are
the slow part: about 1,500 a second into one room, and 50 to 70 s for a tenth of Tern on a starved machine.

Known differences from the target's mix: 11% of the writes in a 40 s run were receipts and markers that the simulator
skipped, because the room had no new message yet. And each account is in about one room.

## Many nodes on one machine

All on one 32-core machine that other work kept oversubscribed.

| Run | Load average | Result |
|---|---|---|
| A hundredth: 6,000 devices, 15 s | 118 | Every promise kept; p99 56 to 89 ms |
| A tenth: 60,000 devices, 40 s | 118 to 145 | Every promise kept; p99 about 1 s with the simulator itself 54 ms late. Stores took 1.9 cores, workers 2.0, the log 0.3, relays 0.1 |
| One write wakes 200,000 polls, 16 workers, one killed midway | 85 | Nothing lost or doubled. p50 0.53 s, p99 1.6 s, the last answer 2.6 s, over three writes including the one with the kill |
| A tenth, killing a log node, a store, a relay, a worker and then everything, then a wipe of 2,000 members | up to 550 | **Failed Prompt 301 times**, with polls blocked for 2.2 to 3.4 s in the examples kept. The other six promises held. Devices needed up to 72 s to poll again after the restart |

The last run is void as a measurement: the server got 3.5 cores where it had used 5.5 without faults, and the simulator
was 485 ms late at p99. It is no pass either. Of the first slice's 67 violations,
two came just after the worker was killed, and the rest after the
restart, while 60,000 devices reconnected and a backlog of writes drained. The same kills at 520 devices (`failover.toml`) break nothing.

We played the same five kills on `7b7a60a`, 10 s apart in a run of 70 s and without the wipe, starting at a load average
of 10. Every promise was kept, Prompt included, over 2.4 million deliveries. After the restart all 60,000 devices were
polling within 11 s, and the median delivery took 35 ms. The restart itself drove the load average past 200 and made the
simulator 71 ms late at p99. That run used 11.7 server cores, twice the figure without faults; we did not find out how
much of that is the restarts and how much the shorter batches of a machine with cores to spare. One run does not explain
the failure, but it fits starvation.

## Separate machines

These are virtual machines of one core and 4 GiB, 1 to 2 ms apart. Their traffic goes through a tunnel that runs on the
same core. A packet costs about 55 µs, and a call that shares its packet with no other about 110 µs on each side, against
a few on loopback. A machine that is 65 to 75% busy by its own count has used all that its host gives it. Idle, `whoami`
takes 8 ms and a send 22.

Latencies are those of messages, in ms, as p50 / p90 / p99. Each is one run.

### 23 machines: 3 log, 1 relay, 5 stores, 7 workers

| Scale | Result |
|---|---|
| 0.1 | **Failed.** Saturated: p50 1.1 s, p99 4.7 s, Prompt broken 373 times, and the simulators 791 ms late |
| 0.04 | Every promise kept; p50 70, p99 166 |

We had sized the first from the loopback figures. The later steps kept about five times as many cores busy as those say.

**The log's leader saturated first**, which the relay was there to prevent. A node whose relay had been slow once went
straight to the leader, and each call still under way when that detour ended renewed it, so nobody came back. The leader
was 70% busy with 22% stolen, for a p50 of 79 and a p99 of 214. With the nodes back on the relay those were 46 and 115.
Now only a call that turned elsewhere starts a detour, and slow relays are no reason to try the leader (`038b132`).

### 82 machines: 3 log, 4 relays, 16 stores, 30 workers

At 0.16, with about 55,000 deliveries/s, the waits of successive hops added up to 77 / 163 / 432.
[Overlapping batches](how-long-batches-wait.md#on-separate-machines) brought the p99 to about 240. The machines were busy
for 31.5 cores in all. Of the stores' 10.1 cores our process used 4.6, and of the workers' 18.3 it used 6.4: the rest is the
kernel and the tunnel. Leaders were uneven, with some stores leading two partitions and others none (`aff7ccc`).

At 0.12 we played the three failures and the losses of nodes. Peak was 61 / 104 / 205, and two things went wrong.

| Seen | Cause |
|---|---|
| Some writes took 41 s after a tenth of the workers died | The simulator's. Its stride through the URLs shared a factor with their number, so it cycled among dead workers |
| **Prompt broken 13 times**, by polls of 2.0 to 2.2 s, while devices reconnected after a whole restart | A device's first answer was made as of a position from before its user was loaded. Its next poll had to read the store again, behind every other device's catch-up. Now the answer follows the load, and a worker runs 64 catch-ups at a time |

The second had probably shown already on one machine, above, where we put it down to starvation.

### 214 machines: 3 log, 12 relays, 45 stores, 85 workers

A third of the population, 198,000 devices, was set up in 146 s. No promise was broken at any load.

| Load | Writes/s | Latency |
|---|---|---|
| A fifth | | 61 / 87 / 123 |
| Half | | 77 / 108 / 156 to 184 |
| Whole, with 117,000 deliveries/s | 7,700 | 116 / 200 / 313 to 134 / 295 / 639, in five variants |
| 1.5× | | 258 / 504 / 922 |
| 2×, with 243,000 deliveries/s and the simulators late | 15,600 | 461 / 905 / 1,892 |

At the whole load the log's machines were busy for 1.2 cores, the relays' for 6.9, the stores' for 30.7 (our process 11.5)
and the workers' for 51 (17.1). The median host was 90% used. [Body fetches](how-bodies-reach-workers.md#on-separate-machines)
made most of the packets. Changing our process's priority against the tunnel's did not help.

Even a fifth of the load missed 100 ms, so we concluded that no number of these machines reaches that goal. A message crosses the
network about sixteen times between a client's send and another's response, and each crossing waits for two busy cores.

### 68 machines: 3 log, 3 relays, 13 stores, 25 workers

With the log paced and the catch-up fixed, a tenth of the population passed every trial, the whole restart included,
with a p50 of 62 and a p99 of 118 at the peak, and 285 for other rooms during the merge. At half its load the p99 was 90 ms, which made our verdict on 100 ms
look too gloomy. We took that as reason enough for the whole population, on as many machines as would start.

### One machine again, at four tenths

240,000 devices for 820 s on 28 cores. Server and simulator needed 21 of them. **Prompt was broken 195 times**, all in
the ten minutes of peak load. In the slice whose log we have, they fell between 305 and 380 s, inside two minutes in
which we were compiling on the same cores and none was idle. The five kills that followed broke nothing. The same workload and seed
on 32 cores, with no such build, [kept every promise](figures-of-0.1.0.md#four-tenths-of-the-target-on-one-machine), and its slowest
delivery outside the forked rooms took 285 ms in those ten minutes, against 10 s.

An earlier run at a quarter broke it once, during the restart, with the simulator itself over 5 s late. It had 15,000
connections to each worker's address. With 11,000 that lateness fell to 1 s. We suspect the kernel's search for a free
port, and did not confirm it.

### 974 machines: 3 log, 100 relays, 300 stores, 460 workers

**Failed before any load was played.** Build `74ed9dc`, with 300 partitions. The other 111 machines were simulators, with two or four
cores each. Starting the machines took 12 minutes and half of what we could spend, which left 15 minutes for the run.

| Step | Result |
|---|---|
| All 863 nodes start at once | **The log had no leader a minute later**, and had reached term 51 when we stepped in. Two of its three machines stopped answering commands |
| All but the log's nodes paused, then woken over 40 s, relays first | In order about a minute later. Meanwhile the leader had no idle time, and sent 12 MB/s |
| Registration | 13,000 to 18,000 accounts/s, with the log's leader nearly saturated |
| A cut-down world, to fit the time: 600,000 accounts, each with a device, and 62,200 rooms | Made in 69 s |
| Initial syncs | **Stuck.** One slice made 46 of its 5,400, and then no more in the 45 s that we watched |

**The start.** A node without a map knows only the log's addresses, so every node calls all three, and a failed round is
repeated within 50 ms. That is up to 50,000 calls a second for three cores that manage a few thousand each. Raft's
heartbeats wait in the same queues, so no leader lasts, and without a leader nobody stops calling. Each change of the map
also goes whole to every node that has no relay yet. With 145 nodes we saw none of this.

**The initial syncs.** Loading a user asks every partition for their rooms, and fails if one does. The three replicas of one
partition had no idle time, 2,500 connections each and a new leader every few seconds, and their answers to that query
took 7 to 10 s on average. The median store was 17% busy. We think that it feeds itself: a failed batch is followed at once by the
next, each is hedged and then probed through other nodes, and a store goes on working at queries whose callers have left.
Two other stores had refused queries and recovered. Why this partition tipped first we do not know.

So [the cold loads' arithmetic](cold-loads.md#a-takeover) was wrong. It counted scans, with full batches. What counts is
calls, and with 460 workers the batches held a handful of users: the last failures on the worker that we looked at
were of 1 to 9. The cost is then workers × partitions for each handful, and the slowest of 300 partitions sets everyone's pace.

We made it worse by using every machine that started. We had expected about 700 and planned 220 stores and 326 workers, and more
of either makes this product larger. We also jumped from 145 service nodes to 863, where a step at 400 would have shown
both faults at a price that left a second try.

We then changed [how nodes reach the log](a-crowd-at-the-log.md) and [which partitions a load asks](cold-loads.md#which-partitions-to-ask),
and climbed again.

### 67 machines: 3 log, 4 relays, 17 stores, 28 workers

At 0.067 every trial passed, with a p50 of 63 and a p99 of 119. The nodes' metrics put 24 ms of a delivery in the sender's
fence, so that [went to the account's leader](confirming-a-senders-token.md).

The machines' clocks turned out to be 46 to 79 ms apart, and to drift by about 33 parts in a million. From here on we
steered the simulators' clocks to the first one's. The figures above this section have that noise in them.

### 276 machines: 3 log, 30 relays, 68 stores, 111 workers

At 0.27 the nodes were in order 2 s after starting together, and 162,000 initial syncs took 12 s, so both faults of the 974
were gone at this size. The median host was 92% used, for 81 / 229 at p50 and p99. The kills broke nothing.

**The restart collapsed**, and broke Prompt 1,199 times. That led to [congestion control](congestion-control.md). Counting
packets led to [bodies that ride in their records](how-bodies-reach-workers.md#with-hundreds-of-workers). A cluster of 55 at
a like load did not collapse even without the fix, so only a large one could test it.

### 271 machines: 3 log, 24 relays, 81 stores, 133 workers

A day later the same kind of machine was over twice as fast: an idle send took 8 ms where it had taken 22. So the gain
from here on is mostly not ours. At 0.27 the median host was 38% used, and [every trial passed](figures-of-0.1.0.md#the-trials).
It took three times its load with a p99 of 110.

We had expected the relays and the log's leader to saturate first at full size. So we appended 23,000 further typing records
a second, which brings the feed to the target's rate. The leader went from 26 to 31% busy and the busiest relay from 27 to 29%.
That guess was wrong: they pay for packets, and those did not grow. But each worker's process went from 7.4 to 10.7% of a core.

This run had too much slack to show that the collapse was cured.

### 120 service nodes, with the whole population

The goal's number of cores: 3 log, 8 relays, 40 stores and 69 workers. **Failed.**

| Load | Latency | |
|---|---|---|
| Half | 31 / 55 / 133 | Workers 54% busy |
| Three quarters | 90 / 975 / 19,000 | Workers saturated, with a fifth of their time withheld by the hosts. Prompt broken once |
| Whole | 2,064 / 15,400 / 30,900 | 308,000 deliveries/s of 380,000. Prompt broken once |
| Whole, and every node restarted | | All polling again in 44 s. Prompt broken 58 times, by polls of up to 3.1 s in the examples kept |

That restart was under a worse overload than the one that had collapsed, and afterwards about 50 attempts a second failed,
against 243 million in all. It is our evidence for congestion control, on fewer and faster machines.

Workers' processes used 15 of their 69 cores. Halving our own code's cost would free about a ninth of a worker, so we did not try.

### 330 service nodes, with the whole population

We sized this for a p99 under 100, from the 241 nodes' medians. It gave 37 / 68 / 432. The same work took 32% of one worker's machine
and 97% of another's. About eight of 191 were saturated, and their devices are more than the slowest 1%. Some writes through them took 20 s.

We stopped it after three minutes, with no promise broken, to keep the means for 1,000 machines.

| Option against slow machines | Verdict |
|---|---|
| More workers | Tried next |
| A saturated worker refuses some shards, so that the balancer moves them | On paper. Any worker can answer, but in a general overload every move adds a cold load |
| Weights in the balancer | An operator can set them today. We did not, since the simulator has none |

### 1,000 machines: 3 log, 90 relays, 280 stores, 497 workers

The other 130 were simulators. The nodes started together, and the whole population [held its peak for ten minutes and went
through every trial](figures-of-0.1.0.md#many-machines). No answer was wrong. What missed:

| Seen | Cause, as far as we know it |
|---|---|
| p50 53 and p99 139, where 330 nodes had a p50 of 37 | A command took 37 ms against 25, and a round trip to the log 26 against 13. The relay tree has a third level. And the machines were slower: for the same packets and bytes, the log's three processes took 1.6 to 2.2 times the CPU, and the top relays' 1.2 to 1.5 in the first two minutes |
| 394 cores busy against 170, for the same load | That slowness, and the feed, which cost each of 497 workers what it had cost each of 191 |
| **Prompt broken once**, by a receipt at 2,282 ms | Nearly all slices saw deliveries of over 1.5 s in those seconds, which fits one starved worker. The receipt then waited its 500 ms on top, which [it no longer does](letting-typing-wait.md#late-signals-do-not-wait) |
| 163 partitions changed leader in 4 s, at 46 s, and some writes took 8 s | Not found. It happened once, and broke no promise |
| A dead worker's devices needed up to 2.4 s, and a write 3.6 | Not isolated. At this size the tunnel delays the first packet to a peer that has been quiet |
| The restart took 43.5 s against 4.9, and the slowest write 127 s | The busiest stores were full until the backlog had drained |
| **Prompt broken 7 times**, some 45 s after the restart | Polls of 2.0 to 2.4 s in the examples kept. The backlog was still draining, and the import was just beginning |
| The push ended at 1.3 times the writes and 1.2 times the deliveries | Our last samples are from the import's first seconds. Seven or more stores were full, with our process at 13 to 18% of each |

We had expected to saturate near 2.5 times the peak, by scaling the smaller runs. We also spoiled the push. We started an
import of 1,400,000 accounts 43 s after the restart, to get to 2,000,000 devices, and expected it to take half
a minute. It made 294,000 in 95 s, and ran beside every step. Set-up had taken twice as long as we allowed, so we had to stop
before the closing comparison, and there was no second run.

| What we would try next | Against |
|---|---|
| Relays pass a worker only the typing of rooms that it follows | The feed's cost, and most of a worker's 370 MiB |
| Two to four cores a machine, with a quarter of the nodes | Fetches that do not batch, and the third level of relays |
| Imports that yield to other writes | Stores that an import saturates |
