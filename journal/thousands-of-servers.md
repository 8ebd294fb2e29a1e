# Thousands of servers in one room

## The problem

The [sender](one-queue-for-all-peers.md) had been played with 39 servers. With 2,000 in a room, half of them dead or slow, a live one
should get each event within a second, and the worker should stay under 512 MiB. `halyard sim time many-servers` plays that.

We suspected that dead servers would hold places that live ones need, and that each server would cost a read or a commit for each event.
Neither was so: while half were dead, the old sender met the goal. It missed when they **returned together**, as they do when the
fault was in our own network. Each read the queue for itself, and each row names all 2,000, so 1,000 servers that lacked 500 events
had the store decode a billion names. Live servers then waited for 5 to 9 s, and a local user in another room for 2.

It also sent up to 17,000 transactions a second, on most of a worker's two cores, for one room's 40 messages.

## What was built

1. **Shared reads and payloads.** A worker has one catch-up read under way for a queue. It starts where the longest waiter needs it,
   and serves all whose places it passes. A page ends after 100,000 names. A payload is held and parsed once for all servers.
2. **A rest that grows.** The time between a server's transactions is 0.4 ms for each server that is resting, from 50 to 500 ms.
3. **Turns.** Sixteen transactions start, and then the worker's other tasks run.

The server had two cores, and the mock servers two others, on a machine with a load average of 100 or more. The first and last columns
are three runs each, in turn; the others are one run. "Before" was built a little earlier, so it also lacks some unrelated changes.

| | Before | 1 | 1 and 2 | All three |
|---|---|---|---|---|
| **40 messages a second, for 10 s** | | | | |
| Transactions, thousands | 137, 127, 170 | 114 | 27 | 29, 30, 28 |
| The worker's CPU, s | 15, 16, 17 | 15 | 8.8 | 9.8, 9.7, 9.6 |
| A live server's median wait, ms | 75, 91, 63 | 104 | 250 | 237, 236, 229 |
| Its worst, ms | 404, 360, 280 | 387 | 811 | 523, 592, 623 |
| A bystander's p99, ms | 188, 180, 108 | 147 | 236 | 110, 40, 37 |
| **1,000 servers return** | | | | |
| A live server's worst wait, ms | 9,206, 5,371, 4,640 | 773 | 817 | 360, 325, 255 |
| A bystander's p99, ms | 2,265, 1,752, 1,827 | 429 | 530 | 42, 39, 30 |
| The store's CPU, s | 24, 19, 17 | 5.2 | 5.1 | 6.1, 5.7, 4.9 |
| The worker's memory, MiB | 417, 423, 381 | 319 | 340 | 260, 266, 277 |
| Until the last has caught up, s | 13, 14, 10 | 8.5 | 9.0 | 9.0, 8.5, 8.3 |

The longer rest is a trade: it saves 40% of the CPU, and remote servers wait 160 ms more. That holds for all of the worker's busy
servers, also those of small rooms. A server that has had nothing lately still gets its event at once, and up to 125 the pace is as it was.

## Not built

| Option | Why not |
|---|---|
| Decode a row's names without allocating | On paper. It is cheaper, but still grows with the square of the servers |
| Keep the newest rows on the worker | On paper. It helps only after short outages, and redactions would have to reach it |
| Sign once for all | A request's signature covers its destination |
| Do not wake a resting server for each event | Not measured. Likely the next gain: at the same number of transactions, 40 messages a second take 9.7 s of CPU, and 10 take 5.6 |

## What is left

With 5,000 servers on the one worker, the goal held at 10 messages a second and through the return. At 40 a live server waited up to
2.8 s, and the worker held 462 MiB. Servers are divided among up to eight workers, which this case does not play. Its peers are listed
and speak plain HTTP, so discovery and TLS are not in the figures.
