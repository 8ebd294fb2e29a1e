# Why a later zone's loss is slower

## The problem

A paused zone cost 1.7 s as a play's first trial, and 2.4 s or more as its second or third. The promise is 2 s. [The last trace](where-a-takeover-spends-its-time.md) had blamed the workers' CPU, and left the difference unexplained.

## The trace

A temporary build noted, for each connection, when the simulator saw it break, when it asked again and when it was answered. It also noted each attempt of each slow write, and each worker's lists and steps in every 100 ms.
The play was a twelfth of lived-in Tern, with two zones paused in turn, each for 12 s, and 12 s between them. **These are single runs on a machine that compilers and a second play shared**, so trust the counts, and not the times.

| | The first zone | The second |
|---|---|---|
| Connections that were cut | 28,033 | **41,624** |
| The most that one worker took in | 3,646 | **6,967** |
| Those whose token was older than the standby's copy of their user, which take the long way | Under 2 in 100 | Over 1 in 3 |
| The checks have failed, s after the fault | About 0.75 | About 0.75 |
| From then: half; all of the connections have been closed by the simulator, s | 0.34; 0.83 | 0.40; 1.19 |
| Half; all have their first answer, s | 0.78; 1.54 | 1.29; 2.86 |
| The slowest delivery; write, s after they were due | 2.5; 1.8 | 5.9; 5.9 |

- **The first zone's shards had not gone home.** Its workers were warm after about 5 s, but owned 45 to 70 of their 341 shards after 12 s. So the second zone held half as many again as its share, and two thirds of those had their standbys in the first.
  That zone's two cores took in 28,000 connections where they would have taken 14,000. Their queues then refused messages, and the slowest write was refused twice.
- **Even a shard that has gone home leaves its quiet devices behind.** A few seconds after a swap, about a third of its connections had followed. The others wait for news or for their timeout, of up to 30 s.
- **The third zone then had 13,600 connections on each worker.** Linux gives `connect` the 14,116 even ports first, and searches them one by one. That search was an eighth of the simulators' CPU during the second loss.
- **In the first loss, the workers had time to spare for 0.6 s**, since the simulator took that long to close and open its connections. They were full only from when the writes that had been cut arrived.
  The very last deliveries were those of Element X, whose timeline has room for one event, and which needed 0.3 s more to fill its gap.

## What was changed

| Change | Why |
|---|---|
| A worker that has been away takes its shards back at the usual worker's cost for a shard, up to half of its time. Being late while it catches up earns it no rest | Its room was reckoned from its own time busy for each shard, and it owned none. That gave 15 to 70 shards in each 2.25 s, after a rest of 5 s or more |
| A worker with over 1,000 connections ends the parked polls of shards that it has given away, over 4 s, unless it is late | So the quiet devices follow. It costs one empty answer for each, which their timeout would have cost later |
| The simulator connects from odd ports too | Its own search is no part of what it measures. A real balancer with as many connections to one node needs a wider range of ports |

**None of the three has been timed.** The first is shown on a model around the real dealer, and the second on paused time. The busy machine also made the workers look fuller than they were, and so slowed the
return that we saw. On a quiet one, the old rule would take about 25 s (reckoned).

## What was tried and left out

Our guess was that the order of a worker's work was wrong, so one run had three more changes together, behind a switch of the same binary, and at the same time as the run above.

| Tried | |
|---|---|
| New connections that bring a poll have a list of their own, so that writes pass them | Writes did wait behind them, but only in the second loss, and for about 0.2 s |
| While such connections wait, other polls get a quarter of their usual part | Woken polls then waited for 0.6 to 1.9 s, and the queue, which goes by that wait, refused typing and receipts in the first loss too |
| The empty answer to a poll with no timeout waits until the crowd has arrived | It moved work from the time in which the workers had room to the time in which they had none |

With them, the slowest delivery took 2.6 and 5.4 s, against 2.5 and 5.9, and three polls were late. So none was kept.

| Considered | Verdict |
|---|---|
| Mark a worker down after one check that timed out, if it has answered nobody for 0.6 s | On paper. It gains 0.13 s, and a shorter stall would then move all of a worker's devices |
| Mark a zone down sooner if all its workers fall silent together | On paper. So does a zone whose link drops packets for a moment |

## What stands in the way

Of the 2 s, 0.75 go on noticing the fault, and most of the rest on 28,000 connections, which cost the simulator, as they would a balancer, as much as the workers.
A zone that is lost within about 10 s of another's return still finds the connections uneven.
