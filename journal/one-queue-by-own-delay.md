# One queue, which judges by the node's own delay

This is part 3 of [the design](warm-shards-one-queue-one-reading.md#3-one-context-and-one-queue). [Limits](../docs/overload.md) describes the result.

**Problem.** A worker had one gate for writes and one for reads, and each partition had one. They limited what was under way by the whole time of a request, so
they could not tell their own overload from a slow store, a dead partition or a silent server. Each such case had a patch: stepping aside, outages, discounted
passes and patience. A cut could outlast its cause, and [at three times its capacity](bugs/cluster/three-times-the-capacity.md) a worker's fences and refusals waited behind all of its answers.

**Decision.** A queue sends a probe through the line in which ready work waits, and starts work at the rate that keeps this wait short. It holds no places, so
nothing that hangs elsewhere can fill it. Classes share the rate by weight. The same type stands before a worker, each partition, and a store's lesser reads.
A task's context names its node, principal and class.

| Deleted | Stays, and why |
|---|---|
| The limit on work under way, the second gate for reads, patience, the count of returning devices, stepping aside, outages, the stores' precedence, two flags for giving way | Rate limits, quotas and each sender's window, which are policy and hold however idle the node is |
| | The budgets for memory. A holder may ask for more while it holds some, which needs their overdraft and not a rate. They now belong to the node |
| | The worker's throttle for a full partition, and the bounds on a partition's unanswered commands, which bound memory |
| | The turns of a mass change, and the 64 places for catch-ups, which bound work within a class |

## The rate

We tuned it on a model of one node that does 1,000 writes a second and is offered 3,000. Nine tenths of a write's cost come after a lag, as deliveries do.
Each cell has the share of the capacity that was used, and the longest delay in ms.

| Option | No lag | Lag of 30 ms | 100 ms | 200 ms |
|---|---|---|---|---|
| Start a round's work together, when its probe has come through | 1.00, 51 | 0.99, 297 | 0.96, 246 | 0.90, 239 |
| The same, with the best of eleven other gains and targets | 1.00, 36 | 0.93, 131 | 0.90, 136 | 0.84, 118 |
| Room comes steadily | 1.00, 41 | 1.00, 42 | 1.00, 43 | 0.95, 344 |
| **The same, with more damping** (settling in 0.7 s; we took 0.6) | 1.00, 41 | 1.00, 42 | 1.00, 41 | 1.00, 42 |

A long round earned a large batch, which made the next round long. No gain cured that.

Three more things failed in the queue's tests, which are in simulated time.

| Tried | Result | Instead |
|---|---|---|
| Room that only shrinks with the age of a late probe | A node that had turned twenty times slower took in seconds of work, and told delays of up to 9.5 s | Nothing starts behind a probe that has waited 200 ms |
| No delay over 2 s in an overload's first 3 s | With clients that retry, 13,242 writes were served where the test wants 15,000 | No delay over 2 s while probes are prompt. A queue that refuses otherwise has no room |
| Predicting the wait by the present rate alone | After a stall of 1 s near capacity, 794 writes were refused | The rate from before the stall counts too |

## Answers must be allowed to wait

The design said that keeping the line short puts a woken poll first. It does, and that was the costliest mistake here. A worker's answers merge as they wait, so its capacity
grows with its delay. With all waits held at 40 ms, nearly every write had answers of its own.

These are single runs on a machine with a load average above 100. Two workers shared one core and had 6,000 devices of lived-in Tern, which offered 15 times its peak for 20 s.

| Build | Goodput, writes a second | Refusals | Their median and p99, ms |
|---|---|---|---|
| Before the queue | 2,292 | 3,382 | 483; 1,270 |
| One line, held at 40 ms | 697 | 54,946 | 43; 528 |

So woken polls now wait in the [worker's loop](../crates/api/server/src/rows.rs), for about 400 ms, and other requests are read ahead of them. The threads' own line stays short for fences, the feed and refusals.

That was not enough. On a quiet 32-core machine, with twelve workers on six cores and three times the peak, the first version delivered 64,091 messages a second on 6.2 of ten cores, where 0.5.0
delivered 75,542 on 8.5. We reckon that a probe waited for two or three of the loop's batches, of 22 ms each on half a core, whenever the worker had anything to answer. That wait no longer counts.
The quiet run has not been repeated since.

**The goals for an overload have not been shown.** These are all our runs of the small rig. The load average was 100 to 350, and the simulators shared their cores.

| Build | Load, and for how long | Goodput; the best of the lighter steps | Refusals' p99, ms | Simulators late at p99, ms | Prompt |
|---|---|---|---|---|---|
| Before, stores and log on one core | 6 times the peak, 10 s | 879; 850 | 758 | | Held |
| Before | 15 times, 20 s | 2,292; 1,095 | 1,270 | 111 | Held |
| One line, stores and log on one core | 12 times, 60 s | 1,087; 1,091 | 1,532 | 6 | Held, and 10 writes were given up |
| One line | 15 times, 20 s | 697; 1,095 | 528 | 389 | Held |
| One line, under a profiler | 15 times, 25 s | 524 | 676 | 418 | Held |
| Answers wait, batches excused, with the worker's loop | 15 times, 20 s | 1,107; 1,080 | 2,556 | 1,892 | **Broke 23 times** |
| The same | 15 times, 20 s | 922; 1,235 | 676 | 198 | Held |

In that build's first run, 98% of the workers' refusals were made on arrival at the queue. How much of their time, and of the late polls, was the simulators' own we cannot tell.

So with an overloaded worker the old gates still carried twice as many writes, at the price of slower answers. A longer wait for answers is the next thing to try.

Nor is a cluster normal 15 s after such a load, if clients repeat every refused message. In the minute's run 600 messages a second were offered and 250 accepted, and the rest took over two minutes to drain.

## Where the design was changed

- A queue keeps its long backlog until that overflows, and not until it has been in use for a second. After a failover at 95% of capacity it is in use for 19 s, and must refuse nobody.
- Other servers' requests share a class with pushes, so that they keep a share too.
- A user who floods goes to a lane of their own. In their class's lane they would spend its whole share, and signals would be refused for their sake.
- The context has no deadline. Each queue has its own, and nothing else would read it. A command carries only its class, in the byte that said that its worker was patient.
- The payer, the stamp and the connection remain task-locals of their own. One request gives different ones to writes that run side by side, and none may pass to a task that it starts.

## What it meets

| It meets | The queue |
|---|---|
| Retries | A refusal comes before any effect, as before |
| Failures | A leader that steps down empties its line, so the waiters go on and are sent elsewhere. A probe ends with its node |
| Size | A lane has at most 32,768 waiters, and the ranks are 16 KiB for each queue |
| Upgrades | Before format 7 a command has the class of its kind. A patient write of 0.5.0 is an ordinary one |

It stores nothing, and reaches nothing outside.
