# A crowd at the log

**Problem.** When [863 one-core nodes started together](climbing-to-tern.md), the log had no leader a minute later, and
had reached term 51. A node without a map knew only the log's addresses, and repeated a failed round within 50 ms. Raft's
heartbeats waited behind those calls, so no leader lasted, and without a leader nobody stopped calling. Once it had a
leader, that sent 12 MB/s, since each change of the map went whole to every node.

We made four changes together (`e2003fa`). The other options were weighed on paper.

## Whom a starting node calls

| Option | Verdict |
|---|---|
| Have the operator start nodes in stages | It worked once, by hand. But after a power cut all machines start together |
| Back off, and nothing else | The log's load still grows with the number of nodes |
| **Each node's file lists the relays** | Chosen. A node works out its place in the tree from that list, so only the top four relays call the log |

The list can be stale. So a node that no relay answers sends one heartbeat to the log itself, and gets the true map. It
waits 250 to 500 ms for each relay in the cluster first, so that the rate of those calls does not grow with the cluster.

With more than four relays, workers and stores never fall back on the log for anything else. The price is that the loss of
every relay stops such a cluster.

## What travels when the map changes

| Option | Verdict |
|---|---|
| The whole map | The first design. A start has many changes, each with every node in it and sent to every node |
| **The nodes and placements that differ** | Chosen. A change applies only to the version just before it |

A tail keeps the last 64 changes, and a node that has missed more gets the whole map. A restore or a forced recovery makes
the version leap, so no change is applied to a map from a history that was lost.

## How often a failing route is tried

Rounds stay within 50 ms of each other for about a second, so that an ordinary failover is no slower, and then spread to
500 ms. At first each request kept its own pause, so a backlog multiplied the rounds. Now one node's requests for a group
take turns at one round each, and all go on when one is answered (`fefd43e`).

## How often a replica campaigns

| Option | Verdict |
|---|---|
| A longer election timeout | Every failover pays for it, and [those have no time to spare](leading-a-group.md#election-timing) |
| **Wait longer only after a run of short terms** | Chosen. Three terms are free, and each further one doubles the wait, up to 2.8 s |

The wait is counted in the process's own ticks, so a starved replica is the more patient.

## Result

| One-core virtual machines, started together, one run each | |
|---|---|
| 863 nodes, before | No leader of the log after a minute |
| 212 nodes, with these and other changes | In order in 2 s |

The sizes differ, and we did not measure the changes apart. They were not enough for a restart under load, which needed
[congestion control](congestion-control.md).
