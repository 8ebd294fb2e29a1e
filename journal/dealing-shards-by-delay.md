# Dealing shards by queueing delay

**Problem.** The [first dealer](dealing-shards-by-load.md) weighed workers by time busy. On 83 one-core workers it moved 800 to 2,100
shards in 40 s, also in quiet minutes. Such a machine is half busy at a fraction of what it can carry, and a move's cold loads
made its taker the next giver.

## The signal

| Option | Verdict |
|---|---|
| The time that requests take | On paper. A slow store would make every worker late, and moves would add to its load |
| How late a timer fires | On paper. `tokio` may run a task that a timer woke ahead of its queue |
| **A timer, and then a pass through the back of the queue** | Chosen. It costs 21 wake-ups a second. On 77 real workers it read 1 to 3 ms on those at ease, and 50 to 650 ms on the slowest tenth in overload |

## The rule

It was shaped in the tests' model, which has shards of uneven weight, cold loads worth 3 s of a shard's work, balancers that
follow 1.5 s late, a stall in one report of twenty, and bursts that hit all workers.

| A worker is late when | In the model |
|---|---|
| Three of its last four reports are, against its peers' typical delay | 79 moves in a minute with no load at all. Bursts and one stall were enough |
| All of its last four are | Up to 33 moves in a quiet minute |
| All of its last five are | Too slow in three of 15 runs, and 27 moves as all workers became overloaded |
| **All of its last four are, each against its peers' reports of that time** | None |

| A very late worker gives, in a round | Runs of 72 not well within 10 s of a tenth's halving | Shards that the slow keep, of 410 |
|---|---|---|
| A quarter | 4 | 156 to 173 |
| A third, or an eighth once its delay has fallen by a quarter | 14 | 173 to 179 |
| A third, or an eighth once its delay has halved | 2 | 159 to 163 |
| **A third** | 0 | 141 to 144 |

They could keep over 200. The dealer overshoots, because a queue is still draining when the next round comes. We guessed that easing off would
be free, and it was not. Shards do not go back until another worker is late, which is what ends the flapping.

The first deal gives each worker one range, and shards move in runs, since a small machine pays for each peer that it talks to.

Deleted: the meter of time busy, the price of a shard, and evening out.

## Measured

On 77 real workers, with 600,000 devices, one run: 7 moves in 24 s at half of the peak, then 421 in 30 s at three quarters, and 103 in
30 s at the peak. The budget was then spent, and a tenth of the workers stayed over 50 ms late while a quarter were under 10. So
the dealer now earns ten moves a second, not four. A later run then moved 66, 302 and 284 shards in 24 s each, at 0.5,
0.65 and 0.8 of the peak. So past saturation it still spends all that it may.

**A tenth of the workers at half speed is met only in the model.** Three runs of `fleet --slow sync:0.1` on loopback had ten pinned
workers and 60,000 devices. In one the workers were 28% busy, the slowed one was never late, nothing moved, and the p99 went from 69 ms
to 86. Other programs on the machine spoiled the other two, in which the simulators were over 0.8 s late and Prompt broke.
