# Where a delivery spends its time

The read side's figures, what we changed to get them, and what bounds those that miss their goals. Unless a line says
otherwise they are from a quiet 32-core machine with the read side as of `30949d3`, before the store's rows moved to
their own trees, and with runs cut to 5 to 25 s. Three runs each, all shown, and no promise was broken in any.

## One process on 8 cores

| | Runs | Goal |
|---|---|---|
| `steady` (171,000 deliveries/s): p99 ms | 93, 75, 80 | 100, met. On a host short of CPU, earlier code gave 139 to 220 |
| `steady`: µs a delivery, writes included | 35.2, 35.5, 35.3 | 40, met |
| `wake-10k`: last answer, ms | 95, 99, 111 | 75, **missed** |
| `initial-sync`: warm median, ms | 11.7, 12.9, 12.0 | 8, **missed** |
| `hot-room` (400,000 deliveries/s): p99 ms | 73, 66, 74 | |

**A mass wake-up.** With one task waking 128 users a turn, 10,000 polls took 700 ms of CPU over 170 ms, so only four of
eight cores worked. Each turn yields, and then waits behind the next requests of the devices that it has just woken.
There is now a waker for each thread. We had no quiet run of the old code, but the cores are now full: 61 to 66 µs for
each of 10,000 devices is 76 to 82 ms on eight.

What remains is flat. Writing to the socket takes 22%, parsing the next request 12%, the allocator 10%, and no function
of ours more than 3%. The worker's 5 µs in a tight loop says little about a task whose memory is cold and last belonged
to another core. Two ways on, both on paper:

- Wake everyone at once. The overflow goes to `tokio`'s shared queue, where disk completions would wait behind it.
- Read no device's next request until the whole crowd is answered. That might reach 75 ms, but it only moves work, and
  holds up those devices' other rooms.

**Initial sync.** We had measured 0.9 ms and blamed a busy machine for the other 16. A profile showed about 10 ms of
real CPU. The workload's timelines fill to an estimated 3 MB, not 1, and their events are cold in the processor's caches,
which a loop over one answer hides. Working out took 4.5 ms, rendering 3.7 and the socket 2.2. Of the rendering, 1.2 ms
went on rendering the user's own events afresh for their transaction ids, and about 1.1 on page faults as the buffer
grew, which we had earlier dismissed on the strength of that same loop. The id is now spliced in, and long responses are
written in pieces of 48 KiB. We have no quiet run from before. One thread makes the whole answer before any is sent;
streaming it room by room is next, but a read that fails midway could then no longer be a 503.

## The three failures

The first three workloads ran at the same time, each on a cluster of its own.

| | Runs |
|---|---|
| `merge-wipe`: last response starts, s after the event was *sent* | 1.58, 1.47, 1.41 |
| `merge-wipe`: other rooms' p99 (max), ms | 79 (160), 89 (180), 74 (122) |
| `merge-netsplit`: last response starts, s after the branch's tip was *sent* | 4.1, 4.4, 4.9 |
| `merge-netsplit`: other rooms' p99 (max), ms | 150 (297), 138 (255), 138 (229) |
| `tips-500`: median delivery with 1 tip / 500, ms | 12.4 / 14.0, 11.7 / 12.8, 12.7 / 12.7 |
| `tips-500`: a state event accepted with 1 tip / 500, median ms | 9.7 / 20.2, 9.0 / 20.2, 9.2 / 20.0 |

The netsplit's time includes fetching and judging 20,000 events, and the goal of 2 s runs from the commit. In one run on
a busy machine, `halyard_sync_wake_seconds` put record to wake under 0.5 s on one worker and under 1 s on the other. The
other rooms' delay is almost all in *accepting* their writes (p99 119 to 130 ms), not in sync. It is under 200 ms over
the run, but the worst writes are not, and on the busy machine the p99 was 477.

Delivery with 500 tips had a p99 of 268 to 406 ms against 66 to 84, while accepting took 20 at most. We take that for the
first messages waiting their turn behind the 500 tips, and did not confirm it. A test in `scenarios/tips.rs` counts a
cold worker's work for the same state as a chain and as 500 siblings: 10 queries and 2 bodies for both.

`wake-200k` ran once, on a shared machine with a load of about 60. All 600,000 deliveries arrived once, through a worker
killed midway. The median was 549 ms, p90 1,016 and the last 1,630, the kill included, so **1 s was missed**. Server and
simulator together need 26 core-seconds a wake-up, and the simulator was late, so this wants more than one machine.

## Width

`mixed`, beside the workloads above, had a p99 of 78, 73 and 107 ms. With one of its two workers killed (one run, busy
machine), all 942 devices that had to reconnect were answered again within 130 ms.

`many-rooms` puts one account in 20,000 rooms. A message costs it no more CPU than it costs an account in 200, and a warm
initial sync takes about 1.2 s, a hundred times as long. But that ran without giving way. On one core (one run each),
messages then had a p99 of 3,031 ms. Now it yields between rooms and renders off the async thread: 326 ms, while the
initial sync's median went from 1.1 s to 2.5. Its cold sync takes 12 to 15 s and adds 550 MiB, the store's caches included.
