# At three times its capacity a cluster wakes a few polls late

Found by the simulator, in [overload](../../shedding-overload.md). It is open: nothing hung or failed here, but Prompt broke in two runs of three, and still does after a first attempt at a fix.

## Runs

Three log nodes, three stores and three workers of a release build shared one core of a busy machine, and the simulator had two others. For 20 s, 1,000 devices in rooms
of 2, 10 and 60 offered 1,500 messages a second, and as many typing notices and receipts each. They repeated refused messages as they were told.

| | First | Second | Third |
|---|---|---|---|
| Writes carried a second, until the backlog was gone | 436 | 382 | 399 |
| Requests unfinished or given up | 0 | 0 | 0 |
| 429s | 84,919 | 86,180 | 85,151 |
| Their median, p99 and worst, ms | 94, 975, 2,179 | 96, 934, 1,851 | 87, 1,004, 1,884 |
| 503s in the first 50 s | 0 | 7 | 2 |
| Changes of leader | 0 | 0 | 0 |
| Prompt broke, among some 800,000 deliveries | Never | **5 times**, at up to 2,248 ms | **25 times**. The five that were printed took up to 2,327 ms |
| Other promises broken, with all devices compared | None | None | None |

In each run all the printed cases were of one device, since one late answer counts once for each room in it.

| Other runs | Result |
|---|---|
| Twice that load for 40 s | Prompt had broken 17 times when we stopped it, after 75 s |
| `sim time overload --scale 0.5` on one core: four times 846 messages a second, from senders that ignore the delay | None of 101,573 failed. Refusals took 17 ms at the median, 831 at p99 and 3,640 at worst. From acknowledged to delivered: 1,464 at p99, and **2,910** at worst |

## Where the time goes

A fourth run, at a load average of 233, kept every node's metrics. Prompt broke 42 times, all in the first 20 s. No user was loaded, and no poll was traced by itself.

| Step of an answer | Its mean in a second of the overload |
|---|---|
| A round trip to the log, which a poll may need once for its news and once for its fence | Mostly 0.1 to 0.6 s |
| From a record to its body | Mostly 0.1 to 0.5 s |
| A query at a store, without the way there | About 15 ms |

So no one queue is long. We infer that the steps add up, since each waits for its process's share of the core, and then behind that process's refusals.

Workers fetched a fifth or so of their bodies, though the stores had sent them ahead. A worker looked for a parcel only as it read the record, and may read its sockets in any order.
It now looks again while it fetches, and takes what comes first. `a_parcel_that_comes_after_its_record_spares_a_poll_the_wait_for_a_saturated_store` shows that.

On debug builds, with 400 devices and two cores, Prompt broke 0 and 936 times before that change and 170 and 281 times after it, at load averages of 60 to 150. That shows no gain.
A first run, at twice the rate and before the change, broke it 939 times.

Release builds with that change, as in the first runs, still break it. Nothing hung, was given up or broke another promise.

| Messages offered a second | Writes carried a second | Load average | Prompt broke | Worst that was printed, ms | Refusals' p99, ms |
|---|---|---|---|---|---|
| 1,500 | 312, 287, 336 | 82, 101, 112 | 22, 91, 3 times | 2,194 | 1,122, 1,294, 1,090 |
| 990, three runs side by side, each with one core for its simulator | 379, 307, 382 | 61 | 0, 104, 24 times | 2,243 | 1,442, 1,081, 1,049 |

Refusals still share a worker's one queue of tasks with the feed and the polls. Putting them behind would take a second runtime, and slow refusals that are already late. We did not try it.

## Tests

These assert faults, and depend on no machine's speed.

| Test | Shows |
|---|---|
| `a_quiet_rooms_first_message_after_a_restart_waits_for_a_saturated_store` | In paused time, a poll that needs one read is as late as its store. [An answer without counts would be wrong](../../a-worker-under-a-crowd.md#why-prompt-broke) |
| `a_leader_with_slow_links_keeps_the_lead_while_its_followers_are_starved` | A leader with round trips of 140 or 200 ms stays while its followers limp by 55. That this explains [the slow run](../../judging-leaders-by-progress.md#measured) is still a guess |
