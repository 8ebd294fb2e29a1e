# Where a delivery spends its time

What a response and the device's next request cost, what we changed, and what bounds them now. "Before" is `b80281d` and
"after" is `fa9fb5c`, both without link-time optimisation. `halyard serve` had 8 cores and the simulator 8 others, on a
machine where compilers kept the other 16 busy and sometimes strayed onto ours. So CPU says more than latency. Runs
alternated, and none broke a promise.

| | Before | After | Goal |
|---|---|---|---|
| `wake-10k`: µs a response | 49.2, 40.5, 53.5 | 31.0, 27.8, 38.7 | |
| `wake-10k`: last answer of ten wake-ups, ms | 66, 79, 66 | 78, 152, 91 | 75 |
| `wake-10k`: KiB a parked poll | 6.2, 6.8, 6.1 | 4.7, 4.1, 4.5 | 8 |
| `steady`, 8 s: µs a delivery, writes included | 35.8, 22.4 †, 39.0 | 32.7, 20.0 †, 34.2 | 40 |
| `steady`: thousands of responses | 732, 270 †, 696 | 915, 331 †, 807 | |
| `steady`: p99, ms | 65, 256 †, 29 | 27, 240 †, 23 | 100 |
| `initial-sync`, 10 s: warm median, ms | 6.7, 16.3 †, 9.3 | 6.6, 12.0 †, 14.7 | 8 |
| The same, four minutes later | 8.8, 8.3, 10.0 | 7.3, 7.8, 7.5 | 8 |
| Tern at 0.029, 15 s: cores for both workers (one run; before, one worker was being profiled) | 1.34 | 0.94 | |

† A round in which both binaries were short of CPU. Deliveries then share responses, which makes each look cheap.

## A response and the next request

We aimed to halve the cost, and took off a third. The part outside the kernel fell from about 36 µs to about 20.

Our earlier profile was flat, with no function of ours above 3%, and we had concluded that nothing was left. On one core
a response still cost 46 µs against 56 on eight, so it was not mainly contention either. It is cache misses: a device's
task, socket and account are cold at each visit. That is why a loop over one answer takes 5 µs. What helps is fewer
visits, and fewer objects touched in each.

| Between two responses | Before | After |
|---|---|---|
| Times the task runs | 3: request, fence, wake | 2: [no fence before parking](parking-without-a-fence.md) |
| Answers worked out | 2, one of them empty | 1 |
| Set-ups of `hyper` | 1 | [0](parking-polls-outside-hyper.md) |
| Timers made | 4 | 0: one for the connection, moved only when it goes off early |
| Locks taken to ask whether the node drains | 1 each time that the task runs | 0 |
| Writing | `writev` | `send`, up to 8 KiB |

With the first four, one run went from 49.6 to 42.5 µs. The rest, and the changes to initial sync below, are too small
to tell apart in single runs on this machine.

Half of what remains is the kernel, which on loopback includes delivering the packet and waking the simulator. The other
half is flat again: the allocator 4%, decoding the query 2%, three token checksums 2%.

| Also considered | Verdict |
|---|---|
| `jemalloc`, whose thread cache reuses the block freed last | Built. 34.5 µs against 30.0, and 327 against 334 a delivery in `pairs` at 8,000/s. With huge pages 34.2 and 312. One run each; no gain beyond noise, though a fifth less memory |
| `mimalloc` never returning pages | Run once: 33.3 and 310 µs. Noise again |
| Remembering the parsed token and user for each connection | On paper. About 6% of the profile, and nothing behind a proxy that shares connections |
| Rendering a room's section once for all who have the same token | On paper. It helps where a worker has a crowd in one room. In Tern a worker has one or two members of most rooms |
| Reading no request until the whole crowd is answered | Rejected on paper, since it only moves work. [Built later](#answering-the-whole-crowd-first) |

## A mass wake-up

With one task waking 128 users a turn, 10,000 polls took 700 ms of CPU over 170 ms, so only four of eight cores worked.
Each turn yields, and then waits behind the next requests of the devices that it has just woken. There is now a waker for
each thread.

The server's share is now 35 to 50 ms on eight cores. The simulator needs 34 to 43 µs a response on its own eight, so it
limits these runs as much as the server does. The table shows **no gain in the last answer**, and we feared that we had
added a stall. Two more runs, read wake-up by wake-up, had 53 to 58 ms for all ten in one, and 57 to 131 in the other
with no pattern. We put the outliers down to the machine, and did not prove it.

On a quiet machine at `74ed9dc`, the last answer of ten wake-ups took 75.3, 81 and 81 ms, so 75 was still missed.
[Link-time optimisation](the-write-path.md#link-time-optimisation) made no difference.

### Answering the whole crowd first

A device asks again as soon as it is answered, and reading that request costs about as much as the answer did. So the last
device waited for the others' answers and for their next requests too. Two changes in `9b2411e` put the answers first:

- While 4,096 users or more are being woken, a connection that has just been answered waits before it reads again.
- Between turns a waker goes behind the tasks that are ready. Tokio's `yield_now` made it wait for the sockets' too.

The two builds took turns on a quiet machine, two runs at a time. We did not time the two changes apart.

| `wake-10k` | Before (`941de08`) | After (`9b2411e`) |
|---|---|---|
| Last answer of ten wake-ups, ms | 83.5, 77.3, 94.2, 80.9, 81.9, 74.2 | 73.7, 67.6, 71.2, 72.7, 68.6, 65.3 |
| Their median | 81 | 70 |
| Median answer, ms | 37 to 45 | 36 to 40 |

The work is only moved. The price is that any device answered during such a wake-up, in the crowd or not, has its next
request held. A hold ends at the first turn after 60 ms, and a request waits for one crowd at most.

## Initial sync

We had once measured 0.9 ms in a loop and blamed a busy machine for the other 16. The workload's timelines fill to an
estimated 3 MB, and their events are cold. Working out took 4.5 ms, rendering 3.7 and the socket 2.2. Splicing the
transaction id into the shared rendering, and writing in pieces of 48 KiB, came first.

We then expected the copy into the response to matter, and planned to send events by reference. But copying was about
0.7 ms of 10, and the kernel would have to read the same cold bytes. Searching cost more:

- Each step of a binary search in a state list went through three objects to compare two strings. A list now has a
  sorted index of hashes, so a search looks at one item or none.
- Each step of a search among a room's commits went through two. Positions now lie side by side.
- A room's name was looked up apart from the state that already held it, and heroes again as members.

One thread still makes the whole answer before any is sent. Streaming it would hide about a millisecond, but a read that
fails midway could then no longer be a 503.

## Two-person rooms

In `pairs` at 12,000/s, the functions of the HTTP stack and of the worker are under 7% of the samples on the server's
async threads, not counting what they allocate. The run cost 286 µs a delivery before and 296 after, under the profiler.
It is [the write path](the-write-path.md) that bounds it.

## The three failures

This section and the next are from a quiet 32-core machine at `30949d3`, with runs cut to 5 to 25 s.
The first three workloads ran at the same time, each on a cluster of its own. [Performance](../docs/performance.md) has the
present figures.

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
initial sync's median went from 1.1 s to 2.5. [Cold loads](cold-loads.md) have a page of their own.

## Against a bare long poll

The goal was 60% of the rate of a long poll that parses and stores nothing. **On loopback it is missed.** Each ran pinned to
one core with 7,500 polls parked, on a machine with a load of 50 to 100. The worker had rooms of 15, lazy members and gzip,
and also took the 280 writes a second.

| CPU for each response, µs | At 4,300 to 4,700 a second | Under all that we could offer |
|---|---|---|
| The bare poll (one run) | 29 | 10.5 |
| Before | 90, 94, 93 | about 45 (one run) |
| After | 81, 79, 79 | about 50 (one run) |

That is 36% at a steady rate, and about a fifth in bursts. The last column does not compare the builds: the worker was never
full, and the second also refused 9,000 writes. "After" includes the change by which writes ask no store, too, so the gain is
not all from what follows, and we did not time these apart:

- A room finds a follower by a number, where it hashed the user's id.
- A user's rooms are searched by hints that lie side by side, where each step read and hashed a room's id.
- An account holds its first device in place, and accounts share the default settings.

Half of what remains is the kernel. Tokio is 9%, the worker 7%, the allocator 5%, links to other nodes 5%, the answer 4%,
parsing 3% and tokens 2%. Unread counts and memory budgets have no function above 0.4%.

| Not built | Why |
|---|---|
| A runtime without a pool, on one core | The pool's scheduler is about 1%, and a heavy answer could no longer move the other tasks to another thread |
| Dropping the typing of rooms that nobody here follows | A device that moves here would miss notices. We estimate it at under 1% of a core at Tern's peak |
| Fewer allocations for a request | We estimate 3% |
| One loop that reads, answers and writes every socket, with no task for each | It is what is left to try, and would take the 12% of Tokio and nested futures at most |

### Pauses and timers

A sweep cloned a list of all rooms and locked each, every 2 s. A room now lists itself when it takes a commit or loses a
follower, and is visited once, 30 s later. The table of open files is grown before any thread starts. The checks for a stalled
log and for overdue typing wait for their cause. An idle worker woke 81 times a second before, and 55 after.

### The hold, by itself

The hold begins at 4,096 users, so a room of 4,095 shows the same wake-up without it. Runs alternated, with 15 wake-ups each.

| ms | Without | With |
|---|---|---|
| Eight cores, median | 66, 54, 38 | 65, 49, 37 |
| Eight cores, p99 | 134, 128, 93 | 120, 82, 77 |
| One core, median | 91, 83, 128 | 65, 73, 66 |
| One core, p99 | 193, 205, 281 | 187, 324, 169 |

It won eleven of the twelve pairs, on a noisy machine, so it stays.
