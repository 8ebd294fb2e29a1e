# Where the time goes at full size

[The latest run](machines-and-lost-zones.md#the-run) has a table of its own, with more workers and with lost zones.

## On 370 machines, with feeders and admission

This is all of `workloads/tern.toml` in [one run](full-size-again.md#on-370-machines), on 240 nodes and 130 simulators. The limits and the shares of time are counted as [below](#how-the-limits-were-counted), and those of the merge, the wake-up and the restart are the ones for 360 machines.

| Phase | The limit | Half | 90% | 99% | The last | Workers: computing, sending, stolen, idle, % | Stores: the same | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| A start, until each store is healthy | 1 s | 4.9 s | 5.2 | 5.5 | 5.5 | | | No tail |
| **A message at the peak** | 17 ms | **59 ms** | 104 | **219** | 2,605 | 20, 33, 4, 43 | 14, 19, 3, 63 | **Slow workers.** The two latest had delays of about 200 ms, and one had under half the usual speed. The three latest stores had 32 to 65 ms, and lost about two fifths to their hosts. No log node had over 5 |
| A merge of 20,000 members, from its commit | 1.5 s | 1.4 s | 1.5 | 2.0 | 2.0. From the remote's request, all had it after 6.0 | 22, 35, 4, 39 | 15, 18, 3, 64 | Not traced |
| One write wakes 200,000 polls | 0.12 s | 0.10 s | 0.21 | 0.33 | 0.63 | 22, 35, 4, 39 | 14, 18, 2, 64 | Not traced |
| A message as the log's leader dies | 0.5 s | 0.07 s | 0.13 | 0.48 | 1.3 | 22, 35, 6, 38 | 14, 18, 4, 64 | The election |
| A message as a tenth of the workers die | 17 ms | 87 ms | 209 | 1,049 | 4,293 | 22, 41, 8, 29 | 15, 19, 3, 62 | **More work.** The usual worker was 74% busy and the fullest 94%, with delays of up to 455 ms |
| A restart of everything, until a device polls again | 4 s | 19 s | 28 | 33 | 35 | 18, 45, 13, 24 | 18, 22, 5, 55 | **Full workers**, with delays of up to 2.6 s, while they also refused 2.2 million requests |

| At the peak, a command waits for | Mean, ms |
|---|---|
| The beat | 9.6 |
| Replication | 4.9 |
| Its relay's slot | 4.8 |
| The log's round | 4.8 |
| The leader's slot, and the hops to the relay and back | 8.8 |
| The rest | 0.7 |
| **Its position** | **33.6** |

### What stands in the way

| What | The measurement |
|---|---|
| **Workers have no room for a failure.** They set the tail, and both phases with late polls | The usual one was 56% busy at the peak and the fullest 84%, while stores were 35% and relays 31%. They had the slowest machines, down to 0.46 of their usual speed. Our code is a third of their busy time, and packets most of the rest |
| **The way down.** With the clients' hops it is 25 of the median's 59 ms | Not split further. A worker's read barrier takes 56 ms, which is longer than a command |
| **Refusals cost packets.** | A restart had 31,000 a second, and 6.5 packets for each delivery where the peak has 3.8 |

## On 1,000 machines, with 0.6.0

This is all of `workloads/tern.toml` in [one run](the-redesign-on-machines.md#on-1000-machines) of a plain build of `43cc795b`, on 567 nodes and 433 simulators. The limits and the shares of time are counted as [below](#how-the-limits-were-counted).
The limits for the merge, the wake-up and the restart follow this run's numbers of workers and stores.

| Phase | The limit | Half | 90% | 99% | The last | Workers: computing, sending, stolen, idle, % | Stores: the same | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| A start, until each store is healthy | 1 s | 16.4 s | 17.1 | 17.8 | 17.9 | | | No tail. The log's lead moved twice meanwhile |
| A message at half the peak | 17 ms | 101 ms | 172 | 293 | 717 | 9, 21, 1, 69 | 9, 20, 1, 67 | Not traced. Most links between machines were first used then |
| **A message at the peak** | 17 ms | **93 ms** | 262 | **1,131** | 8,520 | 15, 27, 2, 56 | 14, 26, 1, 58 | **Waiting for the log's leader**, which was full six times. Every slice has nearly the same p99 |
| A merge of 20,000 members, from its commit, on 11 devices | 0.9 s | 1.5 s | 2.0 | 2.6 | 2.6. From the remote's request, all 3,000 had it after 9.1 | 16, 28, 1, 55 | 15, 24, 1, 59 | Not traced |
| One write wakes 200,000 polls | 0.06 s | 0.12 s | 0.15 | 0.20 | 0.58 | 16, 27, 1, 56 | 15, 24, 1, 60 | Probably the hosts, which took 41% from two simulators and 54% from a worker |
| A message as the log's leader dies | 0.5 s | 0.27 s | 4.3 | 7.5 | 18.7 | 15, 27, 3, 56 | 13, 28, 2, 56 | **A fault of ours:** the election took 0.4 s, but the lead then moved three more times |
| A message as a tenth of the workers die | 17 ms | 95 ms | 207 | 610 | 5,440 | 16, 31, 2, 51 | 16, 26, 1, 55 | The devices that moved, of which 99% polled again within 2 s |
| A restart of everything, until a device polls again | 2 s | 31 s | 54 | 83 | 109 | 13, 36, 6, 45 | 14, 31, 5, 50 | Waiting for stores, of which the four latest had delays of 1 to 1.3 s |

On 370 machines, the peak's p50 and p99 were 79 and 224 ms. Halyard's processes took 56 cores there and 101 here, against a floor of 6.6.

### What stood in the way

Work on speed stopped there, at five times the limit for the median and far more for the tail.

| What | The measurement |
|---|---|
| **One core leads the log.** It sets the tail on 1,000 machines | 29 of the peak's 39 slow seconds surround a full leader's loss of the lead. The other roles' usual machines were over half idle |
| **The trip to the log and back.** It sets the median | In the calmest phase a command took 54 ms to get its position, of a median of 74. A sync of the disk takes 2 ms. How those 54 divide among beats and hops is still not measured |
| **Packets, which a small machine pays for by the peer** | A worker sends for nearly twice as long as it computes. A delivery took 5.3 packets here and 3.7 on 370 machines |
| **A restart loads every device from the stores** | 109 s against a limit of 2 |

## On 360 machines, before the fixes

This is all of `workloads/tern.toml`, with 600,000 devices, in [one run on 360 machines](the-redesign-on-machines.md#all-of-tern-on-360-machines): 5 log nodes, 35 relays, 60 stores, 120 workers and 140 simulators.
Each has one core, but the first simulator has two. Their speeds differ by a factor of three, their traffic passes a tunnel on that core, and a round trip takes at least 2 ms. The build was a plain one of `681b52eb`.
The target has 120 service cores and this run 220, so **it is the full load on more machines than the goal allows**. `fleet` measures all but the limits, and writes them to `time.txt`.

### The table

Shares of time are those of a role's mean machine over the whole phase: **computing** is our code, **sending** is our system calls and the tunnel, and **stolen** is what the host took. The stores waited for their disks for 2% of the time at most.

| Phase | The limit | Half | 90% | 99% | The last | Workers: computing, sending, stolen, idle, % | Stores: the same | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| A start, until each store is healthy | 1 s | 4.9 s | 5.5 | 6.2 | 6.2 | | | No tail |
| A message at half the peak | 17 ms | 89 ms | 218 | 373 | 823 | 11, 29, 1, 59 | 17, 26, 2, 53 | Not traced |
| **A message at the peak** | 17 ms | **145 ms** | 440 | **2,310** | 22,151 | 20, 41, 3, 36 | 22, 33, 5, 39 | **Waiting for a few stores.** Writes are as late as deliveries, and all slices have the same p99, of 2.3 to 2.8 s. The four latest stores had delays of 320 to 900 ms, and no worker over 92. They had the usual speed and work, lost 3 to 10% to their hosts, and leads moved 2.4 times a second |
| A merge of 20,000 members, from its commit, on 16 devices | 1.5 s | 2.0 s | 3.6 | 4.4 | 9.2, of all 3,000 | 22, 43, 5, 30 | 22, 32, 7, 38 | Not traced. The slowest simulators lost 27 to 41% to their hosts |
| One write wakes 200,000 polls | 0.12 s | 0.23 s | 0.47 | 1.2 | 16.6 | 23, 43, 5, 30 | 21, 32, 6, 41 | Probably the hosts, which took 25 to 46% from the slowest simulators, and most of one's core for 11 s |
| A message as the log's leader dies | 0.5 s | 0.65 s | 1.6 | 3.8 | 256 | | | **A fault of ours:** relays lost their bodies, and never recovered. The later deaths were played in that state, so they are left out |
| A restart of everything, until a device polls again | 4 s | 55 s | 132 | 172 | 180, where it is given up | 23, 48, 16, 14 | 29, 41, 18, 13 | **More work, and waiting for the stores.** A device that has waited longer has more rooms to read, and the stores refused 63,000 reads a second |

### How the limits were counted

They are reckoned from measured parts.

| Limit | Count |
|---|---|
| A message | Thirteen hops of 1 ms, and two syncs of 1.8 ms. The hops are two to the worker, one to the store, two to replicate, two to the log, two for its round, and four down to the device. That is with no batching, which these machines could not pay for |
| A start | What a node of a small cluster takes |
| The merge | The busiest worker sent 39 MB, and such a machine sends 27 MB/s |
| The wake-up | A message's 17 ms, and 1,670 polls for each worker at the 16,000 a second of [a bare long poll](what-a-small-machine-pays-for.md) on such a machine |
| A death of the log's leader | An election |
| The restart | A start, 0.25 ms of a store for each device on 60 stores, and 5,000 polls for each worker |
| CPU at the peak | 292,000 responses a second at 12.5 µs and 16,200 commits at 185 µs, which are the floors on loopback, make **6.6 cores**. Our processes took **55**, and the 220 machines were busy for **126** |

### What a usual message waits for

These are means at half the peak, where few queue.

| From | To | ms |
|---|---|---|
| A command reaches its store | It has a position | 75 |
| Of that, a round trip to the log, as a worker measures it | | 51 |
| Of that, each of two syncs | | 2 |
| The feed reaches a worker | Its polls are woken | 1 |
| The write is due | The device has it, at the median | 89 |

### What follows

- **The median is coordination.** It is five times the limit on machines that are half idle, and most of it is the trip through the relays to the log and back, which waits for the beat at several steps. On one machine that same schedule gives 20 to 25 ms.
  Where those 51 ms go has not been measured, and is the first thing to find out.
- **The tail is the stores'.** Moving their leads did not shorten it, and may be its cause. The next run should be played with the stricter rule for handovers, and with more stores.
- **The machines mostly send.** Sending takes twice what computing does on a worker. A command is four lone packets, of which two only acknowledge: in one sample a store had 363 commands a second from 119 workers, and 1,390 packets for them.
  So on such machines, halving our own CPU gains a tenth of a machine, and halving the packets gains a fifth.
- **The restart is work that should be shared.** All devices of a room ask for the same changes.
