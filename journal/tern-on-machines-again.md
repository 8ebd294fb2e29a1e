# Tern on machines, without the fence

**The question.** [120 one-core machines](tern-on-120-machines.md) held half of Tern's peak at a p99 of 200 ms. Since then a write
[asks no store](a-write-asks-no-store.md) and [one schedule](one-schedule.md) sets every wait, which on one machine halved the median and cut the
log's rounds from 230 a second to 50. Such machines [pay for peers and bursts](what-a-small-machine-pays-for.md), and loopback charges for neither.
So only they can say whether the whole peak now fits, which role fills first, and what breaks Prompt in the trials.

The smallest cluster that answers it gives each node the target's load: a quarter of Tern on 30 machines. All 120 follow once that holds,
since only they have the whole feed and 72 workers writing to 30 stores.

## A quarter on 30 machines

`2140817`, an ordinary release build, on 3 log nodes, 2 relays, 7 stores and 18 workers of one core each. Traffic goes through a tunnel on that core,
and such machines vary by a factor of two. These are single runs. A bare long poll on nine of the first run's workers took half a core at 4,500 answers a
second, spread evenly, and 0.6 at 14,000.

**The first run measured its simulators.** With 18 of one core, each passing requests to 17 others, they were 78% busy at the peak, and up to 11 s late.
Half the peak had a p50 of 42 ms and a p99 of 92, where 120 machines had given 87 and 200. Prompt broke 1,706 times, all at the whole peak.
The second run gave each two simulators a machine of four cores.

| | p50, p99, ms | Slowest write, s | Prompt broke |
|---|---|---|---|
| Three quarters of the peak | 49, 128 | 0.4 | |
| The peak, for two minutes | 52, 259 and 49, 352 | 8.5 | |
| The merge | 51, 1,180 | 11 | 3 times |
| 50,000 polls wake, the last in 1.8 s | 54, 664 | 7.4 | 5 times |
| The log's leader, a store and a relay die | 56 to 69, 461 to 643 | 0.6, 1.6 and 2.0 | |
| Two workers die, and all poll again in 2.9 s | 98, 713 | 38 | |
| Everything restarts, and all poll again in 54 s | | 68 | 30 times |

So the peak is carried, which it was not before, and the median is where it must be. Stores were half busy, and relays a quarter. **The tail is the workers'.**

- A worker's machine was 67% busy: 27 points ours, about 22 the tunnel's, and 7 stolen by the host. At 4,300 responses a second one made
  21,000 context switches, and its tunnel sent 5,500 messages for 50 bursts. The tunnel pre-empts the worker at nearly every write.
- At any moment the host held back one or two of the 18, by 20 to 55%, for 5 to 40 s. Such a machine had no idle time, while its worker
  used 0.3 of a core and mostly read a delay of 6 to 30 ms. We infer that the queue was outside the process, where the dealer does not look.

**The next question** is whether the tail goes once a worker reports how busy its core is, whoever uses it. No host holds back a process on our own machine.

**It does not.** The two alternated on 30 other machines, at the peak for 75 s each. Every promise was kept.

| A worker reports the time busy of | p50, p99, ms | Shards moved | Workers' machines busy |
|---|---|---|---|
| **Its threads** | 53, 142 and 51, 127 | 77 and 166 | 59 and 58% |
| Its core | 61, 171 and 60, 264 | 319 and 781 | 58 and 62% |

The period grew, which cost 8 ms and saved nothing, and the dealer chased spells that end by themselves. The trial is kept as the commit "Have a worker report how
busy its cores are", and was taken back. These hosts stole half as much from the workers as the second run's, so that run's worst case was not met again.

## All of it on 120

**The question** is what the whole feed, 30 stores and a tree of relays add to a quarter's figures, with a guided build that sends each burst in one system call.

One run, with 3 log nodes, 10 relays, 30 stores and 77 workers, and 64 simulators on 32 machines of four cores. The build had no patient gates yet. **It failed.**

| | p50, p99, ms | Our cores | Prompt broke |
|---|---|---|---|
| Half the peak, for 30 s | 48, 132 | 17 | |
| Three quarters, for 30 s | 49, 115 | 21 | |
| The peak's first minute: 374,000 deliveries a second | 56, 311 | 25 | |
| Its second | 58, 1,688 | 26 | 18 times |
| The trials up to the restart | 135 to 224, and 13 to 53 s | 33 to 36 | 606 times |
| The restart | Only 19,000 deliveries a second, for 68 s | 31 | 3 times |

Six simulators then gave up on writes whose connections had been closing for 180 s, so there was no closing comparison. No other promise had broken by then.

- In the peak's first minute the workers' machines were 53% busy, the stores' 52 and the relays' 40. A response took 50 µs and a commit 419, where the
  quarter's plain build took 60 and 565. Several changes share that gain.
- Just before the merge, a few workers lost their polls, and the cluster never settled again. Health checks rose from 640 a second to 18,000, and cold loads to 4,000.
  Workers and stores stayed near 80% busy.
- After the restart the workers were full, with 75,000 refusals a second for 12,000 answers.

### Why it fell over

This is from the run's files and from reading the code. It recorded neither open files nor which workers the simulators took for down, so the links are inferred.

**The trigger was a simulator's machine,** of whose four cores the host stole 3.1 at 171 s. Its two workers were healthy, and their clients had stopped asking.

| Loop | Whose | Seen | What should end it |
|---|---|---|---|
| Any broken connection makes a simulator check all 77 workers, and each failed check cuts its polls again. HAProxy cuts once | The simulator's | 18,000 checks a second | Cut once, and doubt all workers only after one is marked down |
| A front's failure is blamed on the worker, and the retry takes the same front | The simulator's | The one write of 180 s that names its user passed through the starved machine | Try the same worker directly, and bound a front's files |
| After a restart, shards stay at home for only 10 s from the first healthy worker | The shipped HAProxy script's, and the simulator's | 24 workers were not ready by then. Account loads rose from 21,000 a second to 158,000 | Stay until nine workers in ten are up, for a minute at most |
| A 503 is held for a second though its client has gone, and a full listener refuses `/health` too | The worker's | 1.8 million refused connections | Notice hang-ups, and answer `/health` when full |
| A load goes on though its client has gone, ahead of the rosters that readiness needs | The worker's | 3.74 million cached users for 600,000 devices | Rosters first; bound loads, and drop abandoned ones |
| A visitor is followed for five minutes, and their whole shard is read ahead | The worker's | The median worker had users of 406 shards, and was dealt 53 | Forget visitors soon, and read ahead only dealt shards |
| The dealer relieves workers during a restart, and a new leader has a fresh budget | The log's | About a third of the loads before the restart | Neither |

Writes of 5 s at the calm peak were one slow store's. It refused some 500 commands twice, kept the lead for 70 s, and got it back 10 s after handing over,
since a leader is not judged by its commands' queue.

## On 120 again

**The question** is whether those fixes end the collapse, over ten minutes of the peak and all the trials. A quarter did not collapse before them, so only 120 can say.

**It did not collapse, and it did not keep Prompt.** The layout was the same, with a plain build of `2e0f3f45`. We gave the machines back before noticing that the
simulators' files had been too large to fetch. So there is no p99 and no verdict of the closing comparison, though that ran. This is from the servers' files, and
from the progress lines of one simulator in 64.

| | Seen |
|---|---|
| The peak | A mean of 150 to 450 ms at first, and about 2 s in the tenth minute. That simulator counted 11 violations by then, and 21 in all |
| Workers marked down at the peak | Ten times, one at a time, for about a second |
| After the restart | All 77 workers were up in 19 s. Deliveries stayed under half the peak for over a minute, and the backlog took five minutes |

These hosts were slower, and **the stores filled first.** One that only followed was 40 to 50% busy, so none could lead two partitions. Three slow ones shared the same
partitions, and took 2 to 8 s a command. Workers sent each late write to both followers too, which kept a store that led nothing at 90%. And
[handing over](leaders-whose-commands-queue.md) went round in circles. Both are mended.

## A third time

**The question** is what is left with those two mended, a guided build, and the roles dealt as an operator would who knows that machines differ. Shards move away from a slow worker,
but nothing relieves a slow store. So the quickest machines become stores, and there are more of them.

A probe of 15 s ranked the 120: the quickest did three times the slowest's work. In that order they became 3 log nodes, 33 stores, 74 workers and 10 relays. The build was `6a5d5a6d`, guided by the
profile of a slightly earlier one. [Performance](../docs/performance.md#many-machines) has the table.

**It played to the end, and every device was right. The peak's p99 was 2.5 s, and Prompt broke 2,172 times.** So the run on 1,000 machines, which was to follow one that keeps every promise, was not made.

- Our processes took 29 of the 120 cores. The machines were busy for 82, of which the hosts stole 9. In the first run's good minute the workers' machines were 53% busy, and here 72%.
- Failed attempts fell from 30,000 a second to 410, and no worker was marked down at the peak.
- **Ranking did not help for long.** Slow spells moved from store to store, so a command took 150 ms on average, where the first run had about 40. Slow machines as relays were probably a mistake too: workers fetched 7,900 bodies a second, against 1,460.
- Leaders handed over 375 times, set-up included. A store that led two partitions was mostly 80 to 100% busy. We did not play without handovers, so **whether they help here is unknown**.
- After the restart the stores were full for 40 s. Half of the devices polled again after 44 s, and the last after 100.

**What we would try next.** Give each store two or three smaller partitions to lead, so that a handover moves a third of a store's work and not all of it. Play the same machines with and without handovers, in turn.
And play where the network does not take a third of each core, since one machine keeps the same load for each node at a p99 of 48 ms.
