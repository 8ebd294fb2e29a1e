# Loops that come to rest

**Problem.** On uneven machines that were 80% busy, [Prompt broke 443 times](floods-and-full-machines.md#uneven-machines). A review of the design found that the loops which move work can feed each other.
We played two minutes of spells with 100,000 devices on 16 cores of a shared machine. With 0.6.0, Prompt broke 239 times.

| Seen in that run | Cause |
|---|---|
| Leads changed hands 22 times, 17 of them among three stores. One had three leads, and a write took 58 s | A store that is 80% busy reads as 25 to 55%. Nothing remembered that a second lead had been too much |
| A worker that lost half of its machine was 1 s late with 319 of its 334 shards, and 3 s late five seconds later | No shard leaves while most workers have lately been late. A later trace showed that: all twelve were resting, and one kept all its shards until it was 3.8 s late, while four others were on time |
| The slowest workers shed and regained shards all run | A rest doubles only for a relapse within 10 s, and shards take longer than that to return |

## What was built

| Rule | Why |
|---|---|
| A node that turns slow within 15 s of gaining work, and gives work away, has a *limit*. It is taken to be full with that much for 20 s, and twice as long after each relapse, up to 160 s | It counts from the return, and measures what no reading shows. A spell that follows no gain teaches nothing, which was the objection to [learning the capacity](a-move-has-a-price.md#a-node-does-not-know-its-own-capacity) |
| A lead still returns, whatever the limit, from a late holder that has two more | Or one store would lead nothing while another has too much |
| A worker that is 200 ms late gives shards to any that waits a quarter as long, and has lately been at most half as late. That one may be 130% busy while the devices connect | Many takers are then a little late for a moment, where one worker would be seconds late |
| The log's leader [briefs its followers](bugs/cluster/a-new-leader-began-every-wait-again.md) | A handover erased all rests |
| Readers return to a relay up to 65% busy, where it was 80%. A full node's work brings another to a pressure of 75% at most | A node is full from 70%, which with its delay is a pressure of 77.5%. The compiler now checks these bands |
| A licence widens for eight visitors' messages among 64, where one in a quiet half second was enough | Each stray changed the map twice, and had every logout call that worker for five minutes |

The limit travels as the reading's time busy over some seconds, which only takers are judged by. So it needs no format, and 0.6.0 heeds it too.

## What each gains, in the model

`relief/tests/together.rs` plays admission, handovers, dealing and relays together in paused time, under a steady load. One machine of each role has 45 to 70% of the usual speed, and the log's leader changes
every 30 s. These are the moves of minutes three to six, for four seeds in which readings show only 40% of the work, as under an allowance of CPU.

| | Shards | Leads |
|---|---|---|
| All rules | 1,187; 1,240; 2,109; 0 | 6; 6; 9; 6 |
| No limit | 3,514; 5,935; 6,411; 7,508 | 14; 6; 27; 35 |
| No briefing † | 6,084; 6,383; 6,659; 7,010 | |
| None of them | 5,997; 6,409; 7,018; 7,765 | 14; 6; 27; 35 |

† With the first limit, below. Where readings show all the work, at most 326 shards and no lead moved, with or without the rules. The bands changed the readers' moves in one seed, from 5 to none,
and the rule for a worker far behind changed nothing under a steady load.

## Measured

These are single runs of one binary, with the limit, the bands and the rule for a worker far behind on or off. Each had the same allowances, 100,000 devices and two minutes of spells, on 16 cores of a machine that was
building at a load of 100 to 600. **The host's noise is as large as the difference,** as the CPU of a response shows, and **no run kept Prompt.**

| Rules | Prompt broke | p99 with spells, s | Slowest write with spells, s | Handovers | µs for a response |
|---|---|---|---|---|---|
| On | 31 | 0.9 | 4.4 | 10 | 64 |
| Off | 400 | 29 | 79 | 16 | 88 |
| On, with 149 late polls before any machine was held back | 1,166 | 25 | 59 | 15 | 98 |

With the rules, each worker in a spell of over 5 s began to shed within 7 s. Without them, two never did, and the other two took 16 and 20 s.

## What failed

- **The first limit made leads worse: 76 and 63 handovers.** It raised the time busy in proportion, but the planner takes the time for which a node is held to stay the same with more work. So a store at its limit read 86%, took the lead, and gave it back.
- **We first let a worker far behind give to any that was not late just then.** With random readings that moved 70,818 shards in two minutes, against a bound of 24,576.
- **We first let a full node fill another only to 65%.** A node in a spell then stayed 90% busy.

## What the limits meet

They are soft state, and decide only where work is done. A restart of a store forgets its own. There is one for each store, and one for each worker on the log's nodes.

## Left

- Where no placement fits, as when the slowest of three stores cannot carry one lead and the others not two, the lead now stays on a late store for longer. Passing it round pooled their time, at the price of a handover every three seconds.
- A worker that is very late still gives away more than it must, since a queue does not show by how much it is over.
- In the best run, a worker that had lost half of its machine was still 2 s late when it owned no shard. With none it used 63% of what it had left, so we infer that following the feed for the shards that it holds leaves too
  little for its devices' last answers. Such a worker would have to stop being a standby too.
