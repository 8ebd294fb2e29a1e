# A dealer that holds back

**Problem.** [On 120 machines](tern-on-machines-again.md) the dealer moved 1,850 shards in 135 s, its whole budget, while lateness wandered from worker to worker. A new leader
moved 389 in 12 s, and 474 moved during the restart. Each is a cold load. On 30 machines, more moves had made the tail worse.

| Option | Verdict |
|---|---|
| Wait longer before every relief | On paper. A worker at half speed would be late for that long too |
| Relieve nobody while a quarter are late | On paper. Spells that take turns may never reach a quarter at once, and a slow third would never be relieved |
| **Count who was late or silent in the last 40 s. Above a quarter, relieve only lateness of 40 s** | Built |
| **A new leader watches for a minute** | Built. It covers a restart and a fresh budget alike, and need not tell them apart |
| **A giver gets nothing back for a minute** | Built |
| Prefer a taker with neighbouring shards | Not built. Only the simulator's balancers gain by it |

All figures are from the tests' model.

| Shards moved | Without these rules | With them |
|---|---|---|
| Every 4 s another fifth of 80 workers is slow: the first 40 s, and the next 120 | 696 and 1,159 | 348 and 0 |
| One of 18 workers has two spells, 10 s apart: the second | 290 | 0 |

The check that each refilled worker keeps its share when the load rises had been loosened to their sum. It now holds for each, and none is dealt more than it can do.

The price: a slow worker waits 40 s for relief in a troubled cluster, and a minute after the log's leader changes.

We first counted every worker with over 15 ms of delay for the 40 s. Two tests then failed, apparently since a few bursts in a row delay all workers. So a delay that
its peers share counts only while it lasts.
