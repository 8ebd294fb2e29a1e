# Admitting by queueing delay

Release 0.1.0 let 4,096 writes be under way in a cluster, first in, first out. That number knew no capacity. At four times
what a cluster carries, nothing was refused for ten seconds, polls woke after 7.7 s, and recovery took over 20 s. At Tern's
peak the same number was too small: at 160 ms a write it allowed 25,000 a second.

## What must not be refused

A rule of "refuse when slow" breaks three things, and they shaped the design more than overload did.

| Looks like overload | What tells them apart |
|---|---|
| A dead partition | Only some work is late. So a period is late only if nine in ten are, and work stops counting against the limit within a second |
| A failover | The backlog is at most a second of work, and shrinks. So the gate refuses by the queue's *length in time*, at 1.5 s. The age of its oldest waiter would not do: in a queue with priorities, at 95% load, the last waits for the whole drain |
| A slow link or disk | Work is as slow with few under way. So the base is learnt from work that began beside fewer than 16 others, and rises by steps, so that one stall does not set it |

## Options

| Option | Verdict |
|---|---|
| A shedding level that follows the mean delay, with no queue | On paper. It acts late and without feedback from each request, and a failover's backlog would be refused |
| A limit cut by a factor in each late period | On paper. What ends in the next periods was let in under the old limit, so the cuts repeat down to the floor. Little's law gives the same value each time |
| A base that is the least delay of the last ten seconds | On paper. Under lasting overload it creeps up by the target each time |
| Gates only in the workers | On paper. One saturated store of 24 hides behind a quantile, and a mean would let one slow partition get everybody refused |
| **The same gate in each worker and in each partition** | Chosen. Whichever is the bottleneck closes |
| Strict priority for messages | On paper. One account's flood of messages would starve everybody's receipts. Kind and past work are instead both a delay added to the time of arrival |
| The gate after authentication (`85aa09f`) | Built first, so that nobody could spend another's share. See below |

In the tests' model (1,000 a second, simulated time), four times the capacity gets at least 95% of it served, refusals
within 100 ms once overload has been found, and the usual delay a second after its end. A stall of one second at 95% load
refuses nothing. The first version failed the slow link: it grew the limit by an eighth a period, and a period there is a
round trip, so it still refused 4% after eight seconds. It now grows by half while nothing is late.

## Measured

`halyard sim time overload`, with a default cluster pinned to two cores of a machine whose load average was 60 or more. Other
programs used those cores too. Each column is one run.

| Four times the capacity | 0.1.0, for 24 s | Gate after the fence, 60 s | Gate before it, 60 s |
|---|---|---|---|
| The machine's load average | about 65 | about 65 | 260 to 370 |
| Capacity before and after, messages/s | 2,963 and 2,709 | 2,619 and 2,845 | 2,128 and 3,142 |
| Goodput | 3,443 | 1,523 | 1,297 |
| Accepted: median and p99, ms | 4,841 and 7,513 | 188 and 464 | 150 and 615 |
| Refused: median and p99, ms | none | 46 and 435 | 9 and 172 |
| From acknowledged to delivered, worst, ms | 5,892 | 910 | 282 |
| p99 at half load, before, and after the pause for settling | 148 and 5,190 | 837 and 205 | 759 and 163 |
| Refused at half load, before and after | 0 and 0 | 22 and 0 | 576 and 0 |

**The goal of 90% goodput was not shown.** These runs got about 60%. Two on four cores got more than the capacity that they had
measured, which only shows how far that measure moves: in one it was 934 before and 3,203 after. Two causes are likely, and
were not told apart. A refusal takes a read and a write of a socket, and 7,000 to 9,000 a second are a large part of two cores.
And capacity is measured with 1,200 under way, where batches are fuller than 50 ms of queueing allows. 0.1.0's goodput is not
comparable: 176,000 of its requests failed within milliseconds, probably for want of connections in the simulator.

The refusals before the overload follow directly on the measuring of capacity, which is itself overload, on cores that others
were taking. They were not traced. The slowest refusals are expected in the first two seconds, until overload has been found.

Moving the gate in front of the fence made the median refusal five times quicker. A device is known there by its token's hash,
which nobody else can name. `failover.toml` kept every promise with the gates in place.

## Fair shares

The gate's order alone does not protect others from one account's heavy requests, because an open gate has no queue. So each
account and server also has a window of work on a worker, counted in the memory that its requests parse to. That estimate
was already made for the budget of bodies, and it counts objects, which is what `/sendToDevice` and `createRoom` fan out by.
The rate limit counts the same units.

A budget of its own for each account's answers was dropped on paper: two nested overdrafts can wait for each other. Counts of
large and huge answers, which the holder of the overdraft skips, cannot.

`halyard sim time neighbours`, four pinned cores of the same busy machine, no rate limits, one run each. 0.1.0 lacks all of
the other changes since, so not every difference is the window's.

| 100 under way from one party | A bystander's p99, ms: 0.1.0 | Now | The flooder is served, a second: 0.1.0 | Now |
|---|---|---|---|---|
| Nothing | 29 | 29 | | |
| `/members` of 2,000 | 134 | 73 | 154 | 49 |
| Initial syncs of 200 rooms | 129 | 53 | 93 | 73 |
| `/sendToDevice` to 1,000 users | 846 | 93 | 20 | 6 |
| 2,000 receipts from a peer | 296 | 178 | 0.8 | 2.8 |
| `createRoom` with 1,000 `initial_state` | 464 | 182 | 19 | 6 |

The price is plain: one party can no longer use a whole idle cluster.

Deleted: `WriteTurns`, and the `Frequent` extractor. Left alone: devices that catch up pass no gate, because a dead worker's
devices all do so at once and must not be refused.
