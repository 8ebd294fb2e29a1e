# A regression that was mostly a world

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

## Options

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

The last two are not traced. In the overload the simulators were themselves 485 ms late at p99, which is part of its times. On the uneven machines, eight of the 26 nodes used 89% or more of their allowances before any spell.
