# One thread for a short burst

This now holds only for nodes that take [under half a core](cores-to-spare.md).

**Problem.** Nodes with many threads took half as much CPU again as nodes pinned to one core, for the same work. The goal was 1.15 times.

**Result.** Workers take 1.1 times, and the whole cluster 1.3 times, so **the goal is missed**, by the stores.

Tokio wakes another thread whenever two tasks are ready, and each that finds work wakes the next. A burst of 80 answers is so spread over many
cores, each of them cold. Now a thread that wakes beside another waits, in the runtime's hook, until the burst has lasted 4 ms or has ended.
It counts as searching meanwhile, so no third is woken. If a later Tokio differs in that, only the gain is lost.

A sixth of Tern on a quiet machine, with 20 threads a node on 20 shared cores, for 30 s each and alternately. The pinned run lasted 130 s.

| Busy cores | Workers | Stores | Log and relays | All | p50, p99 in ms |
|---|---|---|---|---|---|
| Pinned, one thread | 2.97 | 1.30 | 0.39 | 4.66 | 56, 89 |
| Shared | 4.03; 3.65 | 2.50; 2.43 | 0.73; 0.49 | 7.26; 6.57 | 39, 62; 54, 84 |
| **Shared, with the wait** | 3.31; 3.22 | 2.34; 2.23 | 0.66; 0.67 | 6.32; 6.12 | 40, 65; 39, 63 |

The latency fell into one of two patterns by itself, and the slower one has fewer rounds and costs less. The price is that a ready task may wait
4 ms behind a slow one while a thread is free. A node that is never idle waits for nothing. The simulator keeps the plain runtime.

A store gains little. We think that its bursts are a few tasks long, so that the one thread which is woken, and then released, costs as much as before.

| Not built | Why |
|---|---|
| Threads that each own their connections | Every packet of the feed would wake all of them, each for a few answers. Filling one thread at a time needs connections that move with the load |
| Leaving the second thread asleep across bursts | While it counts as searching, a wake-up from the disk's thread reaches nobody |
| Blocking spare threads in tasks, until the load rises | It would be just like one thread. But such a thread may hold tasks that have yielded, or be the last to watch the sockets |

## Spare threads rest

We later built that last option, for nodes that serve no clients. Both objections have an answer. `block_in_place` hands over the tasks that only this thread could
run, and spawning two tasks wakes another thread. One further thread looks every 37 ms, and doubles the working threads if all have been busy for 4 ms.

Three stores shared four busy cores at 560 commits a second each, with 1, 4 and 20 threads. So each run compares them under the same conditions. Three runs of each build, alternately:

| Against the store with one thread | 4 threads | 20 threads | Wake-ups of its async threads, with 20 |
|---|---|---|---|
| Before | 1.09, 1.06, 1.07 | 1.09, 1.07, 1.10 | 2.2, 2.3, 2.2 |
| **Resting** | 1.03, 1.02, 0.99 | 1.04, 1.05, 0.97 | 1.1, 1.3, 1.0 |

The later build also had a shorter period, so only the ratios compare. **The 1.15 on 20 cores is not shown.** Waking a thread costs far more where its core has gone idle, and these
never did. On the quiet machine stores took 1.35 times their pinned CPU without resting, and the host starved our one run with it.

Looking every 4 to 8 ms took 3% of a store in that run, which is why the looks are rare. The price is that a sudden load, or a thread that waits for the disk,
has the threads that it had for up to 41 ms. Workers do not rest: their bursts are long, and Tokio would count a resting thread as busy in their reports.
