# A regression that was partly a world

**Problem.** In [three runs with zones](full-size-again.md#lost-zones-on-one-machine), the calm peak took 12% more CPU than on 0.6.0, and the stores 24% more. The runs agreed within 4%,
so we took it for the code's, and suspected five commits by their dates.

## The trace

We sampled the stores' and workers' threads for 30 s of the peak. The machine's load average was 200 to 500, so these are counts of work, and good to about a tenth.
Each build first made a world of its own, as in those runs. A sample is 1 ms on the stores, and 2 ms on the workers.

| Build | World | Stores: deciding and reading | Stores: merging files | Workers |
|---|---|---|---|---|
| 0.6.0 | Its own | 27,929; 22,595 | 2,471; 0 | 34,107; 31,422 |
| `cf22018a` | Its own | 25,426; 26,583 | **9,373; 5,695** | 32,432; 35,291 |
| `cf22018a` | That of 0.6.0 | 26,538 | 703 | 31,866 |

The only large difference is in the threads that merge files. It is 0.2 cores, which is all of the stores' rise, and it goes with the world and not with the build. No line of the merges' policy had changed.

A merge takes 2 to 5 s of CPU, and is due when a tree has gathered six files. Making a world leaves each of its nine trees somewhere on the way to that, by chance. Every play starts from a copy of it,
with the same writes, and so meets much the same merges. **Three runs on one world are therefore nearly one sample**, and their agreement said nothing.

Then we played new worlds on a quiet machine, with the same namespaces, for 45 s at the peak. Two plays ran at once, each on half of its 32 cores.

| Workload | Build, and world | Busy cores | Stores | Workers | p99, ms |
|---|---|---|---|---|---|
| Lived in | 0.6.0 | 2.89 | 0.83 | 1.78 | 51 |
| | `cf22018a`, on the same world and so at format 7 | 3.02 | 0.92 | 1.83 | 51 |
| | `cf22018a`, on its own | 2.78 | 0.76 | 1.76 | 48 |
| With pushers | 0.6.0 | 3.23 | 0.73 | 2.22 | 53 |
| | `cf22018a`, on its own | 3.54 | 0.88 | 2.37 | 55 |

So the same build was 4% cheaper than 0.6.0 on one world, and 4 and 10% dearer on others. A further pair, which was to be profiled, was lost to a fault of our script.

## In turn, for two minutes each

Both builds then took turns on another quiet machine, under one simulator, each on a new world of its own (`--steps 0.5x15,1x120`). The newer is `8a5fa87f`, with a line of tracing in the simulator.
Every run kept every promise, and no shard moved at the peak.

| | 0.6.0 | `8a5fa87f` |
|---|---|---|
| Busy cores | 2.76, 2.88, 2.71 | **3.08, 2.88, 3.04** |
| Of those, on stores | 0.76, 0.80, 0.75 | 0.86, 0.82, 0.85 |
| Of those, merging | 0.08, 0.08, 0.08 | 0.10, 0.11, 0.10 |
| On workers | 1.74, 1.82, 1.71 | 1.94, 1.79, 1.90 |
| The simulators' cores | 1.74, 1.79, 1.69 | 1.89, 1.79, 1.87 |
| Our cores over theirs | 1.59, 1.61, 1.60 | 1.63, 1.61, 1.63 |
| p99, ms | 48, 48, 47 | 50, 49, 50 |
| The same in the slowest group of rooms | 111, 90, 90 | 66, 109, 101 |
| Handovers of the log's lead | 1, 1, 1 | 0, 0, 0 |

**The goal of no more CPU than 0.6.0 is not shown.** The mean is 8% higher, and merges explain only a tenth of that here. The simulators did the same work in all six runs, and their CPU rose and fell with ours.
That points to the machine's speed, and would leave 1 to 2% for the code. But the two slow runs were both the newer build's, so we cannot rule out that it costs both sides more.

The moves of shards and the handovers that 370 machines showed did not occur here, and stay untraced.

## The slowest group of rooms

The simulator plays a forked room's writes in turn. In these runs it noted how long each message waited for that, and how long it then took. We read the notes of three runs.

The slowest message was the same one each time, at 46 s. It took 14 to 21 ms itself, but first waited 156 to 216 ms for the write before it. That was a single transaction of a fork, which took 326 ms on 0.6.0, and 337 and 386 now.
It is probably the kind whose parents must be fetched, and we did not trace where its time goes. The group has about 60 messages in the first minute, so its p99 there is that one message.
The figures above are under 115 ms only because the runs are longer: the runs of one minute below had 241 and 208. **Nothing was mended.**

## A restart of everything

These are two runs of `8a5fa87f`, with `--rooms 1 --steps 0.5x15,1x60 --node-trials all`. No poll was late in either.

The limit on messages starts from 5 a second once the devices are loaded, and takes over 5 s to reach even the 25 to which a full cluster may be cut. So a switch in the second run raised it to those 25 as soon as the room was ample.

| | As it is | With the switch | Goal |
|---|---|---|---|
| All poll again, s | 27.9 | 26.2 | 30 |
| The slowest write, s | 57 | 50 | |
| The 20 s afterwards: p99, s | 17.0 | 6.0 | |
| A worker's limit at 106, 111 and 116 s | 11, 57, 256 | 61, 276, 789 | |

The switch gains about 5 s. It is not in the code, since one pair of runs on one machine cannot show that it floods no late worker.
Devices came back 6 to 8 s later than [on `f9e2c77b`](full-size-again.md#a-restart-on-one-machine), on another world and without namespaces there. That is not traced.

## Options for the merges

| Option | Verdict |
|---|---|
| Merge every tree fully before a world is kept | On paper. Reads would be cheaper than on any real server, and a short play would never merge |
| Let both builds play the older one's world | Tried above. The newer then runs at the older format, which is not what users get |
| Leave merges out of the cores | They are a real cost |
| **Report them beside the cores** | Built. `fleet` counts the threads that merge |

## Wrong guesses

- None of the five suspects shows in the profiles or in the counts of packets, bytes and queries.
- We next blamed the one new query of the peak, with which senders ask [what has been redacted](../crates/federation/sender/src/redactions.rs). It is made 116 times a second, beside 720 others, and cannot be a fifth of a core.

## Other goals, each played once on the quiet machine

All are of `cf22018a`.

| Case | Result | Goal |
|---|---|---|
| Presence, beside the same world without it | 2.93 cores against 2.78, which is 5% more. Changes were shown at a p99 of 3.1 s | A tenth more, and 5 s |
| The log's leader at 40% of its speed for 30 s, on uneven machines | A p99 of 148 ms, and 360 in the slowest group. The lead moved once, after 2.5 s | 200 ms, and one move |
| Uneven machines that are 80% busy, without spells | A p99 of 406 ms, and a slowest write of 1.4 s | |
| The same with four minutes of spells | A p99 of 7.1 s. **117 polls were late, and the slowest write took 69 s.** 0.6.0 had had 443, and 35 s | None, and 5 s |
| Twelve times the peak for 40 s, and then the peak for 30 s | 4,375 writes a second were taken, with the stores' three cores full. **Refusals had a p99 of 860 ms, and 7 polls were late.** The slowest write took 111 s | 200 ms, and none |

On `8a5fa87f`, `tests/run record overload --timed` held every promise. Search was not timed, since its ten million messages take too long to send.

The table's last two are not traced. In the overload the simulators were themselves 485 ms late at p99, which is part of its times. On the uneven machines, eight of the 26 nodes used 89% or more of their allowances before any spell.
