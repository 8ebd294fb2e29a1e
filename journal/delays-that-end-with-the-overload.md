# Delays that end with the overload

[Patient gates](waiting-out-a-crowd.md) have replaced the cap. The rule for a young overload stands.

**Problem.** [A refusal gets the next free time](shedding-overload.md), four times the node's pace after the last. While a node is stalled or busy with
returning devices, that pace is slow, so about 120 refusals reached 30 s. When 3 of 10 workers died and returned, messages took up to 57 s.

All figures are from the gate's tests, in simulated time. Their node does 1,000 writes a second, and a refusal costs it a quarter of a write.

| Case | Clients obey the delay, and |
|---|---|
| Slow | For 4 s the node does 50 writes a second, of 300. Here they do not retry |
| Restart | 500 devices take 10 s of the node, beside 300 writes a second |
| Lasting | 1,500 writes a second come for 20 s. The test wants 15,000 served |

| Option | Slow: longest delay, s | Restart: last wait ends after the last device, s | Lasting: served |
|---|---|---|---|
| Before | 30 | 23 to 25 | 15,280 |
| No delay over twice the overload's age | | | 10,374 |
| Over eight times its age | | | 14,530 |
| For the first 10 s, a pace of at most 1 ms | 2.3 | 9 to 10 | 15,030 |
| **Of at most 1.5 ms** | 4.0 | | 15,260 |
| At most 4 s while devices return, alone | 30 | 3.0 | 15,280 |
| **At most 4.5 s, with that pace** | 4.0 | Under 5 | 15,260 |

Our first guess was the age. But from inside a gate a restart is the same as the first 10 s of a lasting overload, and there each early retry costs goodput.
Only the worker knows that devices are on their way, so it shortens what any gate says, a partition's too.

**Short delays can feed themselves.** With at most 1 s, retries took the whole node, and the devices needed 400 s. So the rule ends a minute after the crowd formed.
Ending it 5 s after the crowd thinned was a cliff: at 400 writes a second the stragglers got 30 s, and the last waited 36 s where it had waited 28. The
bound now grows with the time since.

**The goal of 5 s holds only if the backlog fits into the node's spare time.** These have bounds of 4 and 4.8 s, on either side of ours:

| Writes a second | The last wait ends, s: before | Now | The last device is back, s: before | Now |
|---|---|---|---|---|
| 400 | 28 | 8 to 13 | 15 | 16 |
| 600 | 30 | 38 to 40 | 16 | 19 to 21 |

At 600 it is worse, because of the retries' cost. A real worker spends most of its time on deliveries, and a refusal takes it about 25 µs,
a tenth of the model's. We have not measured this on a cluster.
