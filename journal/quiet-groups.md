# Quiet groups, and an idle node's wake-ups

**Problem.** An idle default cluster took 12% of a core, against a goal of 3. We had blamed its 17 groups' 340 heartbeats a second.

That was mostly wrong. The eight processes' threads woke 1,230 times a second, at about 100 µs each on a virtual machine. The five nodes that hold no partition took half of the whole.
With one thread each, there were 680 wake-ups. So there are three causes: heartbeats, timers that each have their own moment, and a second thread that is woken for nothing.

## Heartbeats

| Option | Verdict |
|---|---|
| Rarer heartbeats | A shorter stall deposes a leader, or failover slows |
| Followers watch their leader's node | A node can be up while one of its replicas has stopped leading |
| **One roll call for each pair of nodes, which names each idle group with its vote and last entry** | Chosen. Each follower agrees or refuses, and any doubt brings Raft's heartbeats back |

A roll call only puts elections off. Raft's lease runs out, and the first write renews it with a real round trip to a quorum. That is the price, after 3 s without a write.

**What failed.** We took a read's heartbeat to pass openraft's own silencing of a leader without a quorum. It does not, so a quiet group could be woken only in every other second,
and otherwise held an election. A test with a hung follower showed it. That silencing is now ours, and counts roll calls.

| Writes resume after, ms, in one run of a test | The leader is killed | Paused | Deaf | Shut down |
|---|---|---|---|---|
| A group that has just been written to | 378 | 385 | 421 | 23 |
| A quiet one | 351 | 332 | 644 | 20 |

## Timers

Nodes' heartbeats, the keeper, licences, samples and the secret's file now wake at multiples of their periods on the shared clock. An idle worker probes its own delay every 200 ms, and not every 47.

## Measured

All nodes of a default cluster on four cores of a busy machine, for 5 s each, in three alternating runs. The second row is one run, by itself.

| | Share of a core, % | Wake-ups a second |
|---|---|---|
| Before | 12.3, 11.1, 10.6 | 1,140 |
| Quiet groups and shared ticks | 10.4 | 840 |
| And spare threads rest on nodes that serve no clients | **8.3, 8.0, 8.5** | 660 |

**The goal of 3% is missed.** We did not measure quiet groups apart from the timers.

## What is left

A dead leader can be noticed within 400 ms only if each store and each node of the log sends or hears something about ten times a second. With tokio's timer wheel, which wakes twice for such a sleep,
that is some 300 wake-ups a second, or 3% before any work. Beyond it, each connection still ticks every 50 ms, and workers check the log every 200.
