# Why uneven machines collapsed, and a queue that works in rounds

This replaces the rate in [the first queue](one-queue-by-own-delay.md). [Overload](../docs/overload.md) describes the result.

**Problem.** With slow spells, `fleet local --uneven` had a p99 of 36 to 41 s and writes of 75 to 100 s, and broke Prompt. Release 0.5.0 had a p99 of about 1 s.
At three times the peak, the same build refused writes while a third of its cores were idle.

**Every run below is a single one, on 16 or 32 cores of a machine that was also building, at a load average of 25 to 290.** Trust the counts and the order of events more than the times.

## The trace

We read each node's metrics in steps of 5 s, beside its spells. The queue was our suspect, and it was one of five causes.

| Seen | Cause | Remedy |
|---|---|---|
| With no spell, workers had from 150 to 700 shards from one sample to the next. There were 27,000 swaps, and the workers' CPU rose by a fifth | The planner took a swap to be free. A moved device costs about 0.2 ms, which is 6 s of its usual service | [The planner](one-reading-one-rule.md) now prices moves |
| A worker took 300 shards. Its ready tasks then waited for 1.9 s, its `/health` failed, and all of its shards went to the next worker | The worker's loop started a task for each new connection. `yield_now` comes back after 61 tasks, and not after all that are ready, so the loop outran them and the feed stood behind thousands | After each pass the loop waits until the ready tasks have run. In its test 6,762 tasks piled up before, and at most 256 may now |
| Writes waited for 1 to 2 s on late workers, were refused, and took up to 32 s | The queue cut its rate whenever its node was late. But a worker is late from its host, from moved devices, or from polls that other workers' writes have woken. Cutting its own writes cures none of these, so the rate fell to its floor | Rounds, below |
| A strained store decided 80% of its commands on other threads. On real machines it was 40 to 60%, of which some may have been right | [The rule for slow disks](reads-that-wait.md) took every sleep for a read. A thread also sleeps for a lock, and when its process is stopped | A sleep counts in full only with a block read. Other sleeps move the work only if over half of the commands have one |
| Three stores that were 67 to 76% busy passed their leads round all run. Commands took 35 to 80 ms on a store with one lead, and 400 to 800 ms with two | A second lead does not fit. A store whose commands are on other threads also reads as less busy than it is | The planner's, and the row above |

## The queue

| Option | Verdict |
|---|---|
| Tune the rate further | Not tried. It had seventeen constants, and no gain helps where the rate hardly moves the delay that it judges by |
| Bound the work under way | That was 0.5.0's way. It takes a slow link or a dead partition for overload |
| Refuse by the age of the oldest waiter, and estimate nothing | Reckoned only. At three times the capacity, the queue holds 3.6 s of work by the time that the oldest has waited 1.2 s |
| **Start a quota in each round** | Built. It has four constants |

A round is one pass of a probe through the node's ready work. It takes microseconds on an idle node, so the queue never holds work back while there is time for it, and it has no memory to recover from.
The first queue's entry rejected rounds, because a write's cost comes late and the delay swung. That model put the late cost in the threads' own line. A worker's polls now wait in a list,
which does not lengthen a round, and the quota halves for each 100 ms that they wait beyond 200 ms.

Two mistakes of ours showed only in a cluster.

- We first measured only the list of woken polls, and it read nearly zero on full workers. On a full worker most devices have news by the time that their next poll is read, so the backlog is among the unread polls.
- Once the loop no longer flooded the threads, a worker whose polls waited 300 ms read a delay under 50 ms, and was relieved only after 8 s. That wait now counts as its delay.

## Uneven machines, measured

| Build | Layout | Busy | p99 with spells, ms | Slowest write, s | Prompt broke |
|---|---|---|---|---|---|
| Before; the simulator was 7 s late | 12 workers, 6 stores, 16 cores | 60 to 70% | 14,025 | 32.5 | 944 times |
| Rounds alone | 8 workers, 4 stores, 16 cores | About 50% | 121 | 0.35 | Never |
| The same | The same | About 80% | 971 | 4.2 | Never |
| `681b52eb`: also the loop's wait, and priced moves | 12 workers, 6 stores, 32 cores | About 60% | 1,499 | 18.2 | 11 times |
| `c746ca53`, with the rule for disks and the polls' wait as delay | The same, at a load average of 25 to 85 | About 60% | 295 | 2.01 | Never |

The first row and the next two differ in their layout, so they do not show what rounds gain by themselves. The last two causes in the trace were found in the fourth run.
The fifth had a quieter machine too, and no command changed threads in it. Its worst seconds came when a store handed its lead to one that had a lead already, and while a leader of the log that had lost half of its machine kept the lead for 28 s.

## Overload

A third of lived-in Tern's twelfth played on four cores, which carried about 2.7 times its peak.

| Build | Load | Goodput; the best of the lighter steps | Refusals: count; p99, s | The longest delay of a worker's threads, s | Prompt broke |
|---|---|---|---|---|---|
| Rounds alone | 10 times the peak, 30 s | 1,498; 1,411 | 176,000; 2.1 | 1.2 | 7 times |
| Also the loop's wait and the throttle | 9 times, 25 s | 1,686; 1,469 | 70,000; 5.5 | 0.75, and mostly under 0.03 | 201 times |
| The last build of the table above, on a quiet machine, where it carried about 5 times the peak | 10 times, 20 s | 2,969; 1,703 | 82,000; 0.9, and 0.16 at p90 | Not read | Never |

Goodput holds. In the second run the simulator was 950 ms late, and the old planner moved up to 1,700 shards at once. It showed that the backlog had only moved into the loop's list of requests,
where each request waited twice for half of a batch, and moved devices' polls waited with them. Responses, requests and polls now have a batch each in every pass.

A full partition was still sent most of the excess, and refused about 1,500 commands a second. A worker refused its next 16 after each refusal, but refusals come back in batches, and a batch counted as one.
It now sends 1.15 times what the partition has lately taken. The busiest store then refused about 500 a second.

**No queue can make such a cluster normal 15 s later, if clients repeat every refused message.** A minute at three times the capacity leaves over a minute of their work.
In these runs it took 30 to 70 s to drain. In the queue's test, whose senders try once, nothing waits over 20 ms a second after the load has ended.

## The other places of admission

| Place | Now |
|---|---|
| The budget for bodies, a partition's unanswered commands, and an owner's queue | One type, `Places`, in which no principal holds over a quarter. It is not part of the queue, since a queue sees work start and these must see it end |
| The sender's window | Stays. It is policy, holds on an idle node too, and needs the account, which is not known at the gate |
| The worker's throttle | Stays. It is the partition's queue, acting before a call is spent |

A request has one deadline, 5 s after it came to its first gate. A command carries what is left in the spare bits of its class's byte. The deadline starts again once a write has had an effect, so that a long request is not refused halfway.

The queues' randomness comes from the node's seed, and their time is the runtime's. The budgets for large replies and for media are no longer statics. The bounds on password checks still are, as is the table of familiar addresses, and code outside of admission still draws its own random numbers.

## What it meets

| It meets | Then |
|---|---|
| Retries | A refusal comes before any effect, as before |
| Failures | A line that never moves, as behind a hung disk, refuses newcomers after 1.2 s and its waiters at their deadline |
| Size | A queue keeps eight samples. `Places` has an entry for each principal with work under way |
| Upgrades | Before format 7 a command carries no deadline, and has 5 s |

It stores nothing, and reaches nothing outside.
