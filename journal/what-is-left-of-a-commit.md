# What is left of a commit

**Problem.** At a twelfth of lived-in Tern's peak the stores took 1.1 cores, and the goal was 0.65. The log and the relays took 0.3, against 0.25.

**Result. A plain build misses the stores' goal, and [the guided build](a-guided-build.md#its-gain) meets it.** Most of the plain build's gain is that of a longer beat and of
batched reads of members, which are the sync nodes' changes. The two changes here give about 7%.

| `73cbd4eb` on a quiet 32-core AMD EPYC, at peaks of 45 to 60 s | Stores' cores | µs a commit | Times the floor of 185 | Log and relays |
|---|---|---|---|---|
| Plain, four plays | 0.74, 0.79, 0.86, 0.73 | 580, 622, 682, 573 | 3.1 to 3.7 | 0.24, 0.24, 0.28, 0.26 |
| Guided, one play | 0.54 | 425 | 2.3 | 0.20 |

## Where the time went

One profile of `780b6008`, on a machine full of compilers, where a commit took 1,039 µs. The beat was 14 ms. The floors are [the earlier ones](a-beats-commands-in-one-burst.md), and are reckoned.

| | Share | Floor, µs | The largest part |
|---|---|---|---|
| Deciding, and the leader's loop | 31% | 50 | A message, at 500 µs. Lookups in files are over a third of deciding |
| Sockets, TLS, sleeping and the scheduler | 26% | 45 | Writing to sockets, 6 points |
| Applying, flushing and merging | 13% | 30 | Inserting into the buffer, 3 |
| Queries | 12% | 0 | Reading members ahead, 10, of which 4 only turned a position into a commit |
| The disk's thread and Raft's files | 9% | 45 | `fdatasync`, 4 |
| Raft's tasks | 9% | 15 | Publishing its metrics, 1 |

A lookup in the files took about 12 µs and a scan about 100, since a scan reads a block from every run of files whether that has the room or not.
Part of all this passes: members are read ahead only once, a room's memo is cold only once, and 4 points were the kernel clearing memory for caches that were still filling.

## What was kept

| Change | Its share of a store's profile, before and after | Costs |
|---|---|---|
| The commit at a position is found by bisecting the cached runs of positions, and not by a scan | 4.1%, and 0.6% | An old position in a huge partition takes about ten lookups (reckoned). The table of runs' starts is now written only for 0.5.0 |
| A tree keeps a row that is looked up in its files twice, such as which half a partition is, or that there are no bridges | The three such rows had 2.1%. Each is now under 0.2% | 1,024 slots a tree, and a lock and a hash for each lookup, which were not timed |

The second profile is of `681b52eb`, and its end ran into the simulator's closing checks, so its shares are rough.

Both were also timed together, on the quiet machine. One of a cluster's three stores ran a build without them (`e5ae6b7c`), a different store in each of three plays. It took 5%, 8% and 20% more than the other two.
Sync nodes, logs and relays of that build took 2% less to 10% more, though their work is the same, perhaps since a lone build shares no cache. So we put the gain at about 7%.

| The kept rows meet | |
|---|---|
| Forks, readers, retries | Buffers are read first, and the rows are kept for one set of files. So a view gives what it gave before |
| Removal | A deletion is in a buffer until a flush. Each flush, merge and rewrite drops all kept rows |
| Failures | They are in memory, and go with their tree |
| Size | Under 1 MB a tree. Large values are not kept |
| Credentials, rehearsals, upgrades, moves | Nothing is stored or sent |

## Not built

Each figure is reckoned from the profile.

| | Would gain | Why not |
|---|---|---|
| Whole filters and indexes in the last level | 3% | At the target's size the filters outgrow the cache, and each miss would then read a megabyte |
| A scan that skips the runs which lack its room | 4% | The library has no filters for prefixes, and old files would have none |
| No lookup of each command's request id | 1.3% | A late first attempt must find the reply that an earlier leader stored |
| Followers that index their rows only when they are read | 2% | A new leader would index 100,000 rows before its first answer |
| Not polling the leader's idle sibling futures at each wake-up | 1.5% | Not tried |

**Link-time optimization stays out of plain builds, and its gain is unmeasured.** Three builds with one codegen unit (thin, fat, and fat for size) ran beside three others on 32 cores, at a lower priority than the guided one.
None had ended after 21 minutes, where a plain one took 15 in that company and takes 5 alone. We had guessed that all would end, and should have built fewer.
