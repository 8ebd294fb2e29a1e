# Timing each interface

**Problem.** History, keys and bridges had never been timed on inputs that nobody had tuned to. `bench/interfaces.py` now times about forty kinds of request on two servers, at sizes of 70 and 1,700.

**Result.** The widest gap was history from another server in a large room, at 2.2 ms an event. It is narrower, and still grows with the room.

## The figures

Single runs of `73cbd4eb` on a quiet 32-core AMD EPYC. Each is the first try. The CPU is that of a default cluster and the second server together.

| ms, and ms of CPU | Size 70 | Size 1,700 | At the larger size, CPU for each |
|---|---|---|---|
| A first sync of so many rooms | 14, 37 | 261, 734 | 430 µs a room |
| A page of 20 events | 4, 5 | 5, 5 | |
| A page of 1,000 | | 52, 68 | 68 µs an event |
| An event whose thread has half so many replies | 2, 2 | 15, 16 | 19 µs a reply |
| `/members` | 2, 2 | 20, 21 | 12 µs a member |
| Querying keys | 3, 4 | 21, 21 | 12 µs a user |
| Claiming keys | 12, 41 | 115, 652 | 380 µs a user |
| Sharing a room key | 11, 34 | 91, 631 | 370 µs a user |
| A new device in so many rooms | 25, 72 | 76, 616 | 360 µs a room |
| Joining a room of ours | 7, 13 | 7, 12 | |
| Joining another server's | 53, 93 | 229, 579 | 340 µs a member |
| Paging through all of that room's history | 173, 248 | 4,743, 6,343 | 620 µs an event |
| A backlog of 3,400 events between the two, in one room | | 796, 1,224 | 360 µs an event |
| The same over 49 rooms | | 1,619, 3,642 | 1,060 µs an event |

These are of `780b6008` on a busy machine. Sliding sync's first page took 5 ms at either size, and a whole list of 1,700 rooms 183 ms. A bridge caught up at 19,000 and 36,000 events a second, with 1,300 and 7,000 users.
Its live events came at a p99 of 57 ms at 260 a second, and of 457 ms at 1,400. Pushes had a p99 of 35 ms for 30 pushers in one room, and of **2 s** for 800.

## History from another server

Each page of 100 events needs the state before its oldest. So both servers did work for every member, for every page.

| Change | Gains by itself |
|---|---|
| A store reads ids without building the events, both to serve `/state_ids` and to find which ids it lacks | Those two were 10% and 4% of the case's profile, and we reckon that over half of that is gone, besides the events' way to the sync node. It was not timed apart |
| Someone who keeps paging gets twice as many pages for each fetch of state, up to one for each 200 keys, and 16 | 10,200 events in a room of 1,700 took 4.1 and 4.7 s, against 8.2 s without it. The CPU was 5.6 and 6.3 s against 10.1 |

With neither, they had taken 24 s on a busy machine. Reading ahead also works against servers that are not ours. A fixed number of pages would have made the first page three times as slow (reckoned), and most readers want only that one.
Deriving the state from the page's own events would work only for pages without a change of state, and was not built.

| Reading ahead meets | |
|---|---|
| Forks, readers, removal | The further pages go into the same branch, and are checked and judged as the first is. It stops at a page with pruned events, which another server may have whole |
| Failures, retries | Whatever goes wrong behind the first page, that page is then committed alone, as before |
| Size | Further pages are asked for during at most 1 s, and up to 4 MiB. The reader's quota pays. A sync node remembers one number for each of 10,000 rooms |
| Rehearsals | It asks through the same client as any other request |
| Upgrades | Ids alone are served after the finalize. Reading ahead needs no new format |
| Credentials, moves | Nothing is stored |

## What is left

- A backlog over many rooms runs at 2,100 events a second, and at 4,300 into one. Each room is a commit, and a server sends one transaction at a time. We reckon that the entries of 16 partitions are most of the difference.
- Claims, room keys and a new device cost one commit for each user or room.
- A thread's summary reads every reply, up to 10,000, to judge who may see it.
- A fifth of a long page was the kernel clearing fresh memory.
