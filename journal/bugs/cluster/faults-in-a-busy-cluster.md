# A cluster that is over half busy loses a worker or a zone, or takes a large merge

The simulator played these on one machine, to see whether [the stalls of many machines](stalls-on-240-machines.md) show. Prompt held in every run.
Takeover was missed twice, when a zone fell silent at 75% busy. That is open.

Each of three zones had one core for its store and its worker, three log nodes shared a fourth, and the simulator had two. It was a release build of 77c87710.
2,400 devices, of which 120 were audited, were in rooms of 2, 10 and 60. They sent 330 messages a second, and as many typing notices and receipts each.
*Busy* is the nodes' share of the zones' cores before the fault. *Load* is the load average of the machine's 32 cores, mostly from builds at a lower priority.

| Fault | Busy, % | Load | Slowest to poll again, ms | Slowest message delivered, from when it was due, ms | Promises that the simulator found broken |
|---|---|---|---|---|---|
| A worker is killed | 66, 74, 74 | 205, 173, 139 | 750, 451, 893 | 750, 655, 868 | None |
| A zone is killed | 74, 73, 77 | 235, 162, 126 | 795, 1,343, 905 | 1,294, 1,343, 1,237 | None |
| A zone is paused, and its worker killed a second later | 75, 73, 75 | 94, 88, 87 | **2,671**, 1,393, **2,163** | 3,654, 2,376, 3,031 | None. It does not judge Takeover |
| The same, at 180 messages a second | 51, 54, 54 | 79, 64, 48 | 795, 758, 983 | 1,917, 1,712, 1,982 | None |

The time to poll again runs from the end of the connection, so it leaves out that second. Two zones cannot carry what kept three 75% busy.

## A merge

20,000 joins arrived as one commit in a room with 100 of those devices.

| Runs | Busy, % | Load | The last of the 100 had it, from its commit, ms | Slowest write in that room, and in others, ms | Promises broken |
|---|---|---|---|---|---|
| Of 45 s | 60, 72, 63 | 211, 145, 133 | Not measured | 3,228, 3,457, 2,146; 455, 713, 475 | None |
| Of 80 s | 74, 73, 76 | 81, 88, 92 | 1,458, 1,409, 2,163 | 3,457, 2,818, 3,244; 610, 659, 510 | None |

The time from the commit errs on the long side, and Prompt is judged from the acknowledgement.

The members' next messages came up to 28 s late, because a simulated device first pages through a `limited` timeline, and polls again only then. The nodes' metrics showed that:
100 polls were not parked, and the stores served `/messages`. The shorter runs ended during that paging, so they judged only the other devices, and we made the longer ones.
