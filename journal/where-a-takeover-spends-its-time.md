# Where a takeover spends its time

## The problem

[With standbys](the-deal-in-the-map.md#where-a-takeovers-time-goes), a zone's loss still kept a delivery waiting for 2.0 to 3.0 s, and its return had a p99 of up to 420 ms. The goals are 2 s and 200 ms.
We had put most of that down to one simulator's core, by reckoning. So the slices noted when each connection broke, was opened again and was answered, and we profiled all cores through a kill and a return.

## The steps

A twelfth of lived-in Tern on ten cores of a quiet 32-core machine, at the peak, with the changes below. About 30,000 connections move, from four workers to eight on four cores.
Each cell has one run with 10 rooms for each account and one with 30, in seconds after the fault.

| | A zone is killed | A zone is paused |
|---|---|---|
| The log and the partition have new leaders | 0.37; 0.38 | 0.37; 0.37 |
| The balancer's checks have failed | 0.65; 0.66, but a broken connection does not wait for that | 0.76; 0.74 |
| The last connection has been opened again | 1.34; 0.90 | 1.46; 1.19 |
| 99 in 100 have their first answer | 1.44; 1.59 | 2.07; 2.08 |
| The slowest delivery took | 1.48; 1.66 | 2.21; 2.16 |

Elections and relays are over before anybody waits for them. **The largest part is the workers' CPU:** their four cores are full for 1.3 s, in which they do 90 µs of work for each connection beside their usual load.
The simulators' busiest core was full for less time than that, so the reckoning was wrong, and spreading the connections over more slices would gain little.

## What was changed

The shares are from a profile on a machine that builds shared, where everything took about twice as long. No change was timed by itself.

| Seen | Change |
|---|---|
| The door's thread was a third of a worker's extra CPU. It woke for each connection, and had the runtime watch it and let it go again | While a crowd arrives it wakes every 4 ms, and watches only what may be a health check |
| An eighth went on watching a new socket in the runtime, and moving it to the pickups after its first answer | A busy worker gives it to the pickups at once. It inherits `TCP_NODELAY` |
| A standby had never seen the device's filter, so each first answer took the long way | A device without one takes a common filter from the memo |
| The slices took a backtrace for each broken connection, since `RUST_BACKTRACE` was set | `fleet` turns that off. They also send a request without first waiting to hear of its connection, as HAProxy does |
| **The return's p99:** each restarted worker asked each partition for its roster. That is a scan of all its users, 1.3 s long, and filled both stores that led | It borrows them from a warm worker. After a kill the return's p99 was then 66 and 77 ms, against 420 |
| A few polls stayed with a paused zone until it returned | We think that they missed the cut, by picking a worker just before another thread marked it down. That race was there, and is closed |

| Considered | Verdict |
|---|---|
| A second check at once after a failed one | On paper. It gains 90 ms, and a flicker of 503 would then mark a worker down |
| `TCP_DEFER_ACCEPT` | On paper. A client that sends nothing would hold a place in the kernel that no limit of ours counts |
| The simulator repeats the long poll, and not one that is answered at once | It would spare the workers a response for each connection, and so be a kinder measure |

## A room of large events

A test of streamed answers had been made to keep its worker cold, since a standby peaked at 592 MB. The standby held only 320 of the room's 2,300 large events. But the rest then came to just under
the 128 MiB from which an answer is streamed, and an answer that is built whole takes four times its size, on any worker. That is within the budget for answers, and has not changed.

The test did show a fault: those 320 commits weighed as much as a worker keeps for all rooms together, so one room could push every other room's commits out. A room now keeps 16 MiB,
towards which one commit counts for 1 MiB at most, so that a mass change stays for its readers. The test has its standby back.

## What is left

In the same play, a zone that was then cut off took 10.6 s, where it had taken 2.8. Clients of one worker were told to wait 5 s, as a worker does that has run out of files. We think that the planner of that build, which moved
shards without need, had left it too many. The slices' cores were full too, since a cut zone's packets cross a bridge on the sender's core. So slices now share their cores across zones in such trials.

When a paused zone returns, its workers fetch the bodies of all that they missed, 36,000 after 15 s. With the followers' catching up that nearly fills the stores for a second, and the p99 of the return was 137 and 285 ms.
Such a worker could drop its cache and copy it again, but only if it knows that its shards have another warm holder, which it reads last.

## A second run

`d0aafff0` has cheaper workers, the calmer planner, the closed race and the shared cores. One run with 10 rooms, on a host that held the machine back a little. No poll stayed with the lost zone, and no promise broke.

| Seconds after the fault | Killed | Paused | Cut off |
|---|---|---|---|
| New leaders | 0.38 | 0.38 | 0.38 |
| The checks have failed | 0.67 | 0.80 | 0.75 |
| The last connection is open again | 0.67 | 1.36 | 1.36 |
| 99 in 100 have their first answer | 1.16 | 2.10 | 2.63 |
| The slowest delivery; the slowest write | 1.17; 0.74 | 2.15; 1.83 | 2.72; 2.21 |

The workers' cores are still full from the mark-down to the last answer. In the cut, the lost zone's own workers filled their cores too, as they refused their parked polls.
