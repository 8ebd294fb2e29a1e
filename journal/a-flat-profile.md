# A store's flat profile

**Problem.** At a sixth of Tern five stores took 1.4 cores, and the goal was 0.9. An earlier profile had put deciding at 11%, and nearly all
the rest on entries and packets. So we meant to batch commands on the beat.

**Result. The goal is missed.** Batching commands did not pay. What was kept helps stores with many partitions, large trees or
[many threads](one-thread-for-a-short-burst.md#spare-threads-rest), and should leave that figure about where it was. We did not play the sixth again.

## Where the time goes

That profile had two commits to an entry. This one has nine, which is near the target: `workloads/commits.toml` at `--scale 0.3 --steps 2.7x40`,
on three stores that shared one core of a busy machine. It gave 482 µs a commit. Tern's own world, on one partition, had nearly the same shares.

| | Share | The largest single part |
|---|---|---|
| Deciding and sealing | 28% | Hashing a message, 2.4 |
| Calls: sockets, TLS, decoding and sleeping | 20% | Writing to sockets, 5.6 |
| The disk's thread | 17% | `fdatasync`, 8.2 |
| Applying and flushing | 16% | Building the files, 6.5 |
| Raft | 10% | Publishing its metrics, 1.0 |

On quiet cores of their own, the disk's thread was only 6%, and merges 17%. No function of ours has 2% by itself. A message takes over 200 µs to decide. We think
that most of it is misses of the processor's caches, but these machines have no counters to show that.

## Commands that wait at their callers

A command waits for the beat wherever it is. In `a5d7e56a` each packet of a store says how many commands it gets. Its callers hold theirs until just early enough for
all to be decided by the beat, which was 6 ms before it. The store should then wake once, and decide with warm caches, at no price in latency. We expected a tenth.

A sixth of Tern on 32 cores, for 30 s each, with one build and a switch. The host held the machine back in the last two, by the last row.

| | Held | At once | Held | At once |
|---|---|---|---|---|
| Stores' cores | 1.48 | 1.46 | 1.68 | 2.28 |
| Their async threads' wake-ups a second | 2,700 | 3,000 | 2,400 | 1,500 |
| Workers' packets a second | 2,920 | 3,210 | 2,950 | 2,990 |
| Stores' syncs a second | 269 | 254 | 272 | 438 |
| p50 / p99, ms | 22 / 51 | 21 / 45 | 27 / 70 | 90 / 261 |
| Seconds that its cores waited for the host | 24 | 17 | 113 | 705 |

**Not kept.** Seven commands in ten pass a fence, and so already leave together. A worker has under one command a beat for each store, so few share a packet, and at
the target it has a fifth of one. We did not build a route through the relays again, which [had moved the cost and not removed it](routes-for-bodies-and-commands.md#commands).

## What was kept

| Change | Gains by itself | Costs |
|---|---|---|
| Every entry waits for the beat, and an entry up to 5 ms for its sync's company | See below | |
| A round's entries and its sync are one batch | One batch a beat for seven. With the next row, too little to see in the CPU | Readers of the log's files see a write after its sync, and not before |
| TLS reads 16 KiB at a time, and frames are encoded into a kept buffer | `recv` went from 1.1% to 0.7% on the answering side | Up to 16 KiB for each connection |
| All connections count silence on one tick | A node wakes 20 times a second for that, and not up to 20 for each peer. Not measured | A ping may leave 25 ms earlier or later |
| A buffer grows with its tree, from 12 to 32 MiB | In a model a row is merged 2.9 times for 3.9 by 2 GB, and 8.7 for 12.2 by 40 GB | Up to 20 MiB more for a tree, within the node's 128, and more to replay after a crash |
| New files go straight into the last level by their rows too | By bytes alone, 200,000 new rows could have 1.5 million rewritten. With 32 MiB buffers, one run of 280 s merged for 11.9 ms a second against 15.0 | |
| A plain message's id needs no pruned copy | That copy was 0.9 to 1.3% | |

A partition with under three writers, or whose last beat was empty, used to propose at once. That is the usual case where a store has many partitions. With 16 on three stores,
at 1,700 commits a second and a period of 6 ms, on four busy cores:

| | Before | Every entry on the beat |
|---|---|---|
| µs a commit | 1,067, 1,088, 1,053 | 933, 936, 939 |
| Entries a second | 1,471, 1,422, 1,454 | 1,109, 1,046, 1,095 |
| Syncs a second | 1,577, 1,482, 1,648 | 846, 888, 967 |
| p50, ms | 24, 25, 21 | 20, 24, 23 |
| p99, ms, which other work on the machine decided | 59, 129, 186 | 44, 299, 57 |

With three partitions a commit went from 732, 768 and 735 µs to 636, 682 and 698. The p50 stayed at 15 to 17 ms, and the p99 was 44, 39 and 367 against 189, 38 and 56.

## Also tried

| | Result |
|---|---|
| The program's code in huge pages | No gain: 279 ms a second against 257 on a fellow store, and 194 against 188 on a worker |
| An allocator that never returns memory | No gain: 260 against 257 |
| Blocks of 16 KiB, on 1.5 million real rows | Files 12% smaller, and merges perhaps 5% quicker. Each cold read would fetch four times as much |
| No compression, or no hash index in a block | Merges no quicker, at 0.55 to 0.7 µs a row |
| Replies that ride in the feed | On paper. A call would still be acknowledged by TCP, so three lone packets become two, for about 4% of a store |

## What is left

An entry costs about 1.6 ms over its three stores, so the 250 entries a second are 0.4 of the 1.4 cores. Three fuller stores would make 150. Beyond that, only
what speeds up all code alike can take a fifth, such as a profile-guided build. The goal needs both.
