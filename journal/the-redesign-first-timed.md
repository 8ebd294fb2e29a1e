# The redesign, first timed

The first parts of [the design](warm-shards-one-queue-one-reading.md) were timed together as soon as they ran: standbys and the deal, the first version of the queue, pushes from memory, both loops and the planner for leaders.
A twelfth of lived-in Tern played in three zones on ten cores of a quiet 32-core machine. Plain release builds of 0.5.0 and of `345801ae` took turns. There were three pairs, and each pair ended with other trials, so **each trial is a single run**.

| At the peak, for 40 to 60 s | 0.5.0 | `345801ae` | Goal |
|---|---|---|---|
| p99, ms | 83, 91, 50 | 54, 41, 37 | 50 |
| Busy cores | 5.05, 5.67, 4.42 | 3.75, 3.73, 3.51 | Half |
| The stores' | 1.87, 2.19, 1.65 | 1.17, 1.17, 1.07 | 0.68 |
| The workers' | 2.79, 3.04, 2.43 | 2.23, 2.20, 2.09 | 1.05 |
| The largest worker, MiB | 387 to 401 | 433 to 443 | |

| A zone is | Slowest delivery; slowest write, s | p99 while it is away, ms | p99 as it returns, ms |
|---|---|---|---|
| Killed, 0.5.0 | 9.6; 8.3 | 2,245 | 590 |
| Killed, now | **2.0**; 1.8 | 49 | **420** |
| Paused, 0.5.0 | 19.0; 11.9 | 4,325 | 3,113 |
| Paused, now | **2.9; 2.2** | 50 | 81 |
| Cut off, 0.5.0 | 9.2; 8.4 | 1,769 | 324 |
| Cut off, now | **2.8; 2.3** | 53 | 144 |

Bold figures miss the goals of 2 s and 200 ms. The new build kept every promise in its three runs. 0.5.0 broke Prompt three times, in the run with the kill and the pause.

At three times the peak for a minute, both builds fell far behind, with a p99 of 39 s and 47 s. **The new build carried less:** 64,000 deliveries a second against 75,500, while it used only 6.2 of the ten cores, against 8.5.
It refused work that it had room for. Twelve workers share six cores here, so a worker is often late without being full.

The plan was wrong about the workers. It reckoned 45 µs for a response, and one costs 85 to 90 with standbys, against 91 to 114 before. The first 15 s, at half the load, cost over three quarters as much as the peak,
though they include the start. So much of the cost seems to go with beats, packets and reading ahead, and not with responses.

## A later build

`345801ae` and `6cc26a64` then took turns on the same machine, with one run each. In the later build answers wait and merge in an overload, a slow worker sheds its shards, and code is in huge pages.
Its simulator also hears of a worker's fall at once, which may be all of the gain in the pause. The host was noisy during the peak.

| | `345801ae` | `6cc26a64` |
|---|---|---|
| The peak: busy cores; p99, ms | 3.58; 39 | 3.45; 40 |
| Three times the peak: deliveries a second; p99 | 71,760; 26 s | 82,725; 255 ms |
| A zone is paused: the slowest delivery, s; the p99 as it returns, ms | 3.0; 98 | 2.6; 59 |
| Uneven machines with slow spells for 120 s, seed 1: p99 | **41 s, and Prompt broke once** | **36 s, and Prompt broke 34 times** |

So the overload was mended, and a pause still missed 2 s. Uneven machines were far worse than on 0.5.0, whose p99 there had been about 1 s.
