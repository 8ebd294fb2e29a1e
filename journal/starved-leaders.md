# Starved leaders

**Problem.** The fault test that loses each zone in turn failed on a busy machine, with writes of 11 to 22 s. In all three records the trouble began when the killed
zone started again, and took the processor that was left. Every group then lost its leader, or its leader began again, for up to 15 s.

Two rules turned late answers into lost work. A leader whose quorum's last answer is 350 ms old falls silent for a second, which forces an election. And Raft
refuses its proposals, which drops everything that is pending, so callers send it all again.

| Option | Verdict |
|---|---|
| A longer lease | On paper. Every failover would take that much longer |
| Stay while the followers answer pings | On paper. A leader behind slow links would stay too |
| **Bear more silence in proportion to how late the node's own timers are, and propose just after an answer** | Built. A node with time to spare behaves as before |

To make it fail at will, two clusters of 15 debug processes played side by side on four cores, at load averages of 290 to 400.

| Side by side | Terms | Times that a leader began | Slowest write, s |
|---|---|---|---|
| Before, and only falling silent later | 107 and 62 | 134 and 148 | 32 and 17 |
| The same again | 95 and 43 | 123 and 112 | 24 and 21 |
| Before, and both changes | 95 and 46 | 126 and 49 | 31 and 17 |

So the churn is gone: 27 of the 46 terms were handovers, and most others the start's and the faults' own. With half the processor that it needs, the cluster still misses the test's 8 s.
One cluster alone, at a load average of 260, had a slowest write of 5.2 s.
