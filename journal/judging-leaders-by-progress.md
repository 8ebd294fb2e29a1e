# Judging leaders by progress

**Problem.** A leader was judged by [its timer](limping-nodes.md), and apart from that by its disk. Two sick nodes passed both.

| The log's leader | Longest write or wake-up |
|---|---|
| Has round trips of 190 ms | 7.7 s, and it kept the lead |
| Loses its links for 0.8 s of every 1.4 s | 2.7 s. It took the lead 11 times in 25 s |

Appends to a follower go one at a time, so an answer is up to two round trips old. Past 175 ms the lease of 350 ms keeps running out, and the leader refuses
proposals. Its followers still hear it, so they elect nobody. Each refusal also ended the leader's spell, and with it the task that would have handed over.

| Option | Verdict |
|---|---|
| Time each commit | On paper. It is progress itself, but it blames the leader for slow followers and for load, and a follower has no figure to set against it |
| Followers accuse a slow leader | On paper. A sick follower would accuse a healthy one |
| The map's keeper withholds the preference | On paper. The keeper may be the sick node |
| **One figure: the longest wait for the processor, the links or the disk** | Built. The wire already measures round trips without the time of calls. A successor measures its own when it rehearses |

The disk's own memory of stalls, and its veto on leading, are deleted. Steering now outlasts spells.

No node can measure its own absence, and a crash forgets. So probation is kept by whoever leads. We first meant to count each node's failures, which
needs to know who led before and why it stopped. Counting our own handovers to it needs neither: we hand it the lead twice only if it has lost that in between.
It starts at a second, so that one restart costs little.

## Measured

Three log nodes, three stores and three workers under load, as a debug build on four cores. The machine's load average was up to 94, so these are rough.

| Longest write or wake-up, with | At first | With the changes below |
|---|---|---|
| Round trips of 60, 100 and 160 ms | 0.7, 0.8 and 1.1 s | |
| 190 ms | 2.0 s | 1.9, 2.1 and 3.9 s |
| 220 ms | 2.1 s | 1.8 s |
| 250, 280 and 340 ms | 2.0, not run, and 1.4 s | 1.8 s at 280 |
| A store at 190 ms | 1.4 s | |
| A log leader that flaps, or crashes each second | 0.6 and 0.9 s. It led twice, and once | |
| A store that does so | 0.8 and 1.3 s | |

From 150 ms a round trip now counts after three ticks and not five, and the leader does not wait for its proposals in flight. These runs do not show that this
gains anything. The run of 3.9 s kept no logs. Our guess is that the starved followers limped by over a quarter as much as the leader. Two calls over the slow
link still come before the handover, and could be one.

## Why round trips of 138 ms still miss 2 s

The fault check's `sick-leaders` seed 3 failed now and then. In three release runs at load averages of 95 to 130, the slowest write took 1,836, 2,051 and 1,888 ms.
We had suspected the shared disk, but a probe's syncs took at most 27 ms at those moments.

| After the links slow down | |
|---|---|
| 1.1 to 1.2 s | The leader decides to go. Below 150 ms that takes five ticks, and then come the two calls |
| 1.3 to 1.5 s | Its successor leads, after a wait for the proposals in flight |
| Until then | A message takes 0.5 to 1.4 s. A transaction that fetches parents gets through only a few of its dozen calls, and needs up to 0.6 s for the rest on the busy machine |

Counting 100 ms as crippling would save some 0.4 s. It was not done: [small machines at their peak](leaders-whose-commands-queue.md) limp by 50 to 90 ms, and each handover costs them a backlog.
