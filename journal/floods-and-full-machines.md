# A flooded room, and what is left of uneven machines and overload

This follows [the queue in rounds](work-in-rounds.md) and [priced moves](a-move-has-a-price.md). Every figure is a single run. *Quiet* means 32 cores that ran nothing else.
*Shared* means 16 cores of a machine that was building, at a load average of 90 to 280, where even the calm part had a p99 of 60 to 255 ms.

## A flood of one room

**Problem.** [The record](a-record-of-standbys.md) flooded twelve rooms on starved stores, and none of 25,701 messages got 429. They waited for up to 19 s.
A round of the partition's gate waits only for each owner's next command. Twelve commands therefore let a whole quota in, and the rest stood in the rooms' own lines, up to 2,048 in each.

| Option | Verdict |
|---|---|
| Have the round wait for the whole line of each ready owner | Reckoned only. It needs no new rule, but every other room then waits a round behind the flood, and the store reads as late, so the lead would follow the flood round. It also misses an owner whose commands each need a thread |
| A smaller count | It would refuse a burst that a quick store serves in 100 ms, and still be minutes for slow commands |
| Refuse when the first in line has waited too long | Built first, as `429d8d1c`. It was not enough: commands come in batches, and all of a batch found the first one young. A line that ran empty also forgot its overload |
| **The same, and by the line's own pace** | Built. The pace is the last command's wait over the number that it found before it |

A burst of up to 256 that comes at once is never refused on arrival, and fewer than 64 may wait behind a slow command for as long as it takes.

These are the record's floods, with 3,000 messages under way while the stores and sync nodes share one core with eight busy loops. Builds in one pair played at the same time on a shared machine.
Each cell has seeds 1 and 2, and counts refusals among the answers.

| Pair | Build | One room: p99, s | Twelve rooms: median, s | The same: p99, s |
|---|---|---|---|---|
| First | Before | 6.8; 11.1 | 2.2; 1.3 | 4.0; 6.3 |
| First | By age | 5.4; 11.8 | 1.6; 0.5 | 4.3; 6.5 |
| Second | By age | 8.5; 8.1 | 13.5; 2.9 | 20.0; 6.7 |
| Second | **By age and pace** | **4.8; 4.0** | 11.8; 2.1 | **17.2; 7.1** |

The last build was also twenty commits newer. **The flood of one room is mended, and that of twelve only in part.** In its worst run, messages waited for 12 s and almost none was refused, so they were not in the rooms' lines.
Our guess that all of the wait was there had come from reading the code. A worker gives a command up after 10 s, and even refusals took 1 to 3 s. So we infer that much of it is before the starved worker's gate, among connections and requests
that it has yet to read. Commands that are decided and wait for their followers are bounded only by a count too. Neither was measured, and the known issue stays.

| It meets | Then |
|---|---|
| Retries | A refusal comes before the command is decided. If another attempt is under way, the client gets 503, as from the gate |
| Failures | The lines end with the leadership |
| Size | An empty line is kept only if it has refused in the last 3 s, until the next such line is |
| Upgrades | 0.5.0 knows this refusal |

### Tests that needed an overload

Two scripts checked that a request which is refused halfway tells the truth. They starved one partition with busy loops, and so relied on the kernel's way of sharing a core. On one machine nothing was refused.
They are now one test, `refusals.rs`, in which a failpoint has the partitions full from each write of the request on. It takes 3 s where they took two minutes, and it failed with either bug put back.

## Uneven machines

These are plays of 100,000 devices on `5db284ca`, with nodes that differ threefold in speed and have spells.

| Meant to be busy | Seed | Machine | p99, ms | Slowest write, s | Prompt broke |
|---|---|---|---|---|---|
| 60% | 2 | Quiet | 295 | 1.67 | Never |
| 60% | 3 | Quiet | 185 | 1.19 | Never |
| 60% | 2 | Shared | 309 | 1.69 | Never |
| 60% | 1, with half of the devices | Shared | 225 | 1.11 | Never |
| 80% | 1 | Quiet | 4,700 | 35 | **443 times** |
| 80% | 1 | Shared | 4,227 | 27 | **146 times**, 33 of them before any spell |
| 80% | 1, with half of the devices | Shared | 1,122 | 8.6 | **30 times** |

**So the goal of 200 ms is met on one seed, and the goal at 80% is missed.** We traced the shared runs from each node's metrics.

| Seen | Cause |
|---|---|
| At 60%, everybody's commands took 45 to 85 ms, and not 22 to 30, while the log's leader had a spell | Its delay was 7 to 20 ms, mostly under the 15 at which a node gives way. Every command crosses it |
| At 60%, a worker used 97% of what it had for 30 s, with a delay of 15 to 45 ms | Shards leave only a worker that is late, which is 50 ms |
| At 80%, a worker that lost half of its machine was 2 to 2.6 s late for up to 10 s, and Prompt broke | It had 0.13 cores for 8,300 devices, so one answer for each takes about 3 s (reckoned). Each needs that answer before it can move. The standbys were 80 to 90% full, and took the shards over 6 s |
| At 80%, writes took tens of seconds | The three slowest stores hold the same three partitions, and used 74 to 99% with no spell. Receipts and markers are only about a third of their commands, so in a spell they refuse messages too. The simulator doubles its pause after each refusal |
| At 80%, leads changed hands 22 to 25 times, nearly all among those three or in the log | A store at 90% still [reads as having room](a-move-has-a-price.md#a-node-does-not-know-its-own-capacity). With a second lead it is late within two seconds, and passes one on |

We changed none of the planner's rules. A build and a play took twenty minutes, and the noise was larger than the gains that we could expect. These are worth trying, on a quiet machine:

- Let a node remember for a minute that a second lead made it late, and take none in that time.
- Let a worker that is a second late give all of its shards away at once.
- Let the log's leader and a relay give way from a delay of 7 ms, if that time is taken from them. On real machines each such move has a price in readers.
- Have a successor count a lead from the moment that it is asked. Two stores can choose it at once, and it then has three.

On real machines the rules of [the last entry](a-move-has-a-price.md) ended the circling. With all of Tern on 90 stores, leads changed hands 6 times in 80 s of the peak, and the p99 was 224 ms.
On 60 stores and the earlier rules it had been 179 times, and 1,982 ms. The stores had a third less work, so this does not show what the rules gain by themselves.

## Overload

A third of lived-in Tern's twelfth played on three shared cores, one each for the log, the stores and the workers. At 2.5 times the peak the workers' core was 87% busy. Then came seven times the peak for a minute, which is about 2.5 times the capacity.

| | Goal | Measured |
|---|---|---|
| Promises | All | All |
| Refusals' p99 | 200 ms | 189 ms, of 213,000 |
| Goodput, against the best lighter step | 90% | **86%**, with 121% of its deliveries |
| Normal again after | 15 s | **Over 30 s**, and under 60 |

A larger cluster on a quiet machine, at 2.8 times its capacity, also kept every promise. Its refusals had a p99 of 795 ms, and its backlog lasted about two minutes.

Goodput counts every write alike, and the queue drops cheap signals in favour of messages. The slow return is the clients' backlog, since they repeat every refused message.
Each worker had about 14,000 to come, and took at most 950 a second, 130 of them new. So it needs 17 s even if every retry comes at the best moment.
