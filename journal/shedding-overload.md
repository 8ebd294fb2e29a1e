# Shedding overload cheaply

**Problem.** [The gates](admitting-by-delay.md) were made for one machine. On real ones they refused 612 requests a second at a load that
was carried, and past saturation the simulators got 60,000 to 125,000 refusals a second, while goodput fell by 30%.

| Cause | How we knew | Now |
|---|---|---|
| The gate allowed the least delay plus 50 ms. A usual write there takes 50 to 100 ms, so each cut of the limit led to the next | On paper, from the rule and those times | The base is the first decile, and writes may queue for 150 ms |
| Every refusal said to return within a second, so the retries grew with the backlog | More refusals than writes offered | Each refusal gets the next free time, up to 30 s ahead |
| A partition's refusal costs its store a call, and looked to the worker's gate like quick work, which opened it | On paper | The worker refuses the next 16 itself, and its gate ignores them |
| Reads shared the writes' gate, and their queue at the stores | On paper | Reads have a gate that closes at 50 ms, and a lane with a fifth of a busy store |

## Options

These ran in the tests' model, of a node that does 1,000 writes a second.

| Option | Verdict |
|---|---|
| The limit is the rate times the allowed delay | With a target of 200 ms, a link of 300 ms still got only 59% served after eight seconds. We think that the limit stayed above the floor, where the base is learnt |
| **The limit is what a request began beside, times allowed over taken** | Chosen. It also stopped the limit overshooting as it grows |
| A worker pauses after a partition's refusal, for a time that doubles | 69 to 77% goodput with two workers in two runs of four, since a long pause left the partition idle |
| **It refuses a fixed number** | Over 90% with two workers and with 80, where a refusal costs a quarter of a write |
| It does so after any 429 from a store | On paper. One account's refused `createRoom` would shut others out. Only the gate's refusals count |
| Waiters stay when the queue must shrink, so that none is refused late | 80 to 618 of 1,600 writes to quiet rooms were refused behind a hot room's backlog. Dropped |
| Catch-ups pass a gate | On paper. After a restart they would be refused. They use the reads' lane, and fewer run while writes wait |

## The target

`halyard sim time overload` on a quiet machine, with four times the capacity for 30 s. One run each, four at a time, with server and
simulator on separate cores. Capacity was 3,200 to 11,200 messages a second, and moved by up to 35% between runs.

| Goodput, of the capacity just before | 50 ms | 150 ms | 300 ms |
|---|---|---|---|
| A cluster on two cores | 39% | 52% | 52% |
| On three | 46% | 82% | 44% |
| Its three stores on one core | 88% | 79% | 51% |
| Its two workers on one core | 10% | 19% | 28% |
| The median refusal, ms | 8 to 12 | 9 to 26 | 11 to 203 |
| The p99 of refusals, ms | 616 to 1,359 | 1,177 to 1,917 | 1,574 to 3,630 |
| Messages refused beside a flood of reads | Up to 69% | None | None |

These runs came before the gate stopped a long queue at its first late period, and counted it as backlog. Their senders also shared
a pool that closed all but 1,024 idle connections.

**What bounds goodput is the cost of a refusal.** The workers on one core answered about 31,000 a second beside 1,500 messages, which is
about 25 µs each, against 120 µs for a message. Senders that ignore the delay can then get 90% only where a message costs the
bottleneck 31 times what a refusal does. That needs the bottleneck to be a store, or clients that wait as they are told.

## The full minute

Today's gates, with that pool, on a machine whose load average was 40 to 50. One run each. They were not timed on a quiet machine, nor
beside the old gates. An earlier pair, at a load average of 155, collapsed: refusals took 5 s at the median, and a third or more of the
requests failed.

| | A cluster on three cores | Its stores on one core | Goal |
|---|---|---|---|
| Capacity before and after, messages/s | 10,669 and 10,010 | 6,173 and 6,978 | |
| Goodput | 9,336, or 88% | 7,040, or 114% | 90% |
| Refused: median and p99, ms | 18 and 653 | 17 and 1,182 | 100 |
| Accepted: median and p99, ms | 438 and 2,041 | 535 and 7,449 | |
| Failed, of all offered | 3.6% | 0.05% | |
| From acknowledged to delivered, worst, ms | 4,128 | 810 | 2,000 |
| p99 at half load, before, and from 5 s after | 252 and 114 | 85 and 326 | The same |
| Refused at half load | 0 | 0 | |
| Beside a flood of reads: messages' median and p99, ms | 106 and 234 | 311 and 543 | |

The slow refusals are not only the first seconds': without those the p99s are 580 and 1,064 ms. We did not trace them, nor the failures.
An accepted write takes over twice its target, perhaps because a gate at its floor learns a loaded base.

## On 120 machines

One run each, with clients that obey the delay. Other changes lie between the two builds, so not every difference is admission's.

| | Before, at 0.75 of the peak | After, at 0.8 |
|---|---|---|
| Goodput, writes a second | 13,200 | 15,600 |
| Refusals a second | 7,200 | 3,100 |
| Their median and p99, ms | 62 and 995 | 124 and 1,212 |
| Prompt broke | 0 times | 4 times |

**Refusals in 100 ms are missed there.** Workers saturate first, on deliveries, which pass no gate, and a refusal waits in the same
queue of tasks as they do.

Deleted: the one gate for reads and writes, and the fixed delays of the gates' refusals.
