# Which cluster is the server

## Problem

[The archive](the-archive.md#two-clusters-one-archive) took a restored cluster for the server once the claim had been quiet for 20 s. Model-run tests showed four ways in
which that lost data or let a rehearsal speak for real users. They are in `bugs/archive/`. Silence proves nothing: a server may be stopped or cut off.

Apart from the chosen ones, the options were judged on paper.

## Who decides

| Option | Verdict |
|---|---|
| A longer watch | A stop for maintenance can be longer still |
| Every restore is a rehearsal until a command | The safest. But every restore by the old steps would end with a server that does not federate |
| Only a flag makes a rehearsal | Whoever forgets it loses data |
| **At the old addresses it is the server, and elsewhere a rehearsal, with a flag for each** | Two logs cannot share addresses, so the first case has displaced the old one |

We had rejected addresses because another namespace repeats them. The chart's addresses name their namespace, and for loopback the machine and the folder now count too.
A network that repeats the addresses still passes, and there the watch remains as a second guard.

## Where it is kept

| Option | Verdict |
|---|---|
| In the map | Needs format 6, and a trial of an upgrade has format 5 |
| In the archive, as before | A cluster may have none, or lose it |
| **A file on each log node, which the leader exchanges with a majority** | Holds in any format, and release 0.4.0 passes over it. It is lost if all the log's disks are emptied |

## Two that both believe it

| Option | Verdict |
|---|---|
| Whoever sees the other renew yields | That was the bug |
| The one with fewer restores behind it wins | Last month's disks, started for a look, would displace the server |
| **The operator's last word wins, and otherwise the one that has run for longer** | Only lengths of time are compared, and no clocks |

## Cost

A restore or a copy onto new addresses needs `take-over`. At the old ones, nothing leaves the cluster during the 20 s of the watch, where before only the archive waited.
