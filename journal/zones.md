# Zones

**Problem.** Placement knew nothing of zones. With nine stores in three, the loss of one stopped up to 5 of 16 partitions. And a node was given up
after 15 s, so a rolling restart with reboots of 20 s copied twice the data.

## Placement

| Option | Verdict |
|---|---|
| Form trios of stores first, one from each zone, and deal partitions to trios | On paper. It is simplest while zones are equal. Four stores, uneven zones and a dead store each need a second rule |
| Minimise one sum of crowding, load and peers | On paper. Its weights would trade a majority against balance |
| **Rank nodes by crowding, then load, then the groups that they already share** | Built. One rule serves the first map, repairs, spreading, evening out and the log |

Greedy moves break trios, because a group's best next move is the one that follows its first, and it is still busy with that. So the planner plays
on with a scratch copy, and starts only the moves of groups that are free. In the tests, growing from 3 to 6, 3 to 9, 6 to 12 and 9 to 12 stores ends in
exact trios, with no replica copied twice. Spreading an existing cluster copies the least that it can, but does not aim at trios, and neither does a
repair without a spare.

Load is each partition's share of the commits, which every log node reads from the frontier. A rate would fade overnight and after a restart, and
the cluster would even out by count, only to move everything back in the morning. So counts halve by volume and not by time, and start from the
lifetime totals. This was reasoned, and tested only in the planner.

A log of five with three in one zone is worse than a log of three, so it shrinks.

## When to give a node up

| Option | Verdict |
|---|---|
| A node that is stopped on purpose says so, and is waited for | On paper. A crash and reboot would still copy everything |
| Wait in proportion to the node's bytes | On paper. An operator could not tell when a repair begins |
| **Five minutes, or an hour if its whole zone is down** | Built. Both are guesses. A drain ends the wait |

The cost is five minutes with two copies where it was 15 s. A new leader of the log used to count each silence from zero. With so long a wait, a
cluster whose leader changes often would never repair, so every log node now counts how long the map has shown a node as down.

## Measured

Three log nodes, nine stores and three workers, as a debug build on four cores, with every partition written to and polled. Each zone in turn was
killed for 25 s: no group lost its majority, and the longest write or wake-up took 0.7 s.

Four nodes with all roles were restarted in turn, each after 20 s away. No replica was copied, and the longest wait was 1.1 s.

At [a sixth of Tern](figures-of-0.4.0-and-0.5.0.md#zones), a killed zone met the goal of 2 s, and a silent one took twice that. At a thirtieth of that size, five such trials
of six took 1.4 to 1.5 s, and one 2.7. So the groups fail over in time, and the rest is the crowd: 33,000 devices needed 2.8 and 3.2 s to poll again once the
balancer had cut them, against 1.8 s after a kill. About a second of each is the simulators' own. Queries took 8 to 23 ms at the four stores that were left. We did not mend this.

| Option | Verdict |
|---|---|
| Quicker checks | On paper. It saves under a second, and marking slow workers down is what has made overloads last |
| Each user is also loaded on a worker of another zone | On paper. It doubles the workers' memory and bodies, and the connections must still be made |
