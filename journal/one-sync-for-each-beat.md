# One sync for each beat

**Problem.** At Tern's peak a store leads one partition of 500 to 600 commits a second and follows two. A commit cost the three
stores 570 to 620 µs against a goal of 300, and two thirds of that was [entries](what-an-entry-costs.md).

**Result.** 315 to 355 µs on one quiet machine and 361 to 403 on another, where the shipped build took 333 to 356. **The goal is
missed by a tenth to a third**, on a young database. A command takes 4.5 ms longer.

## What we found

Three stores of one core each, under the mix of `workloads/commits.toml` at 520 commits a second for each.

- The beat was 8 ms, yet a leader made 185 entries a second. Commands were answered so soon that fewer than three were often
  under way, and it left the beat. The long beat needed a node that was half busy, so it was never used.
- The disk slept 1 ms for company, and still synced 1.4 times for each entry that it led.
- Beats followed the wall clock. The small machines' clocks differ by tens of milliseconds, so there a store's three groups need
  share nothing: it synced 160 times a second for 69 entries.
- fjall's journal is a sparse file, so each sync also recorded new blocks.

## Each change by itself

Three runs of 10 s on a quiet machine, four variants at once. The counts are for one store and one second.

| | µs a commit | Of that, the disk's thread | Entries | Syncs | Wake-ups | Packets out | A command, ms |
|---|---|---|---|---|---|---|---|
| Before | 576, 572, 620 | 108 | 184 | 253 | 2,510 | 1,530 | 7.9 |
| **All that was kept** | 320, 315, 355 | 30 | 64 | 68 | 910 | 686 | 12.3 |
| Without the long beat | 538, 547, 551 | 95 | 196 | 331 | 2,430 | 1,630 | 6.8 |
| Clocks 5.3 ms apart | 307, 354, 342 | 28 | 64 | 68 | 930 | 702 | 12.0 |
| The same, without the shared clock | 343, 383, 366 | 64 | 64 | 189 | 1,570 | 692 | 11.3 |
| Without blocks taken ahead | 314, 322, 327 | 33 | 64 | 67 | 970 | 687 | 12.6 |
| Queries at any replica | 300, 322, 311 | 29 | 64 | 67 | 900 | 678 | 12.7 |

- **The long beat** is nearly all of the gain. It now starts at a load of 8% if the group has followers and its node has one core.
- **A shared clock.** Each append carries its sender's time, and a node that is behind moves up to it. Nobody has to be its master.
- **Company.** An append also says when the next will come, so the disk syncs when the last expected entry is there, or 3 ms after
  its time. The sleep is deleted. Writes that keep to no beat no longer wait, and so sync more often, as the third row shows.
- **Blocks ahead** are within the noise above, on a file system without a journal. In a loop of 12 KB writes a sync took 230 µs of CPU
  instead of 335, and 0.63 ms instead of 0.97. Direct writes were no better. We had refused this for fear of a file system that is wrong
  about its holes. Writing back what was just read there removes that risk.
- **Quick queries go to the leader.** That saved no CPU here. We kept it because a follower now hears of a commit up to 16 ms late,
  and because a store then caches one partition and not three. Neither gain was measured.
- **The log's commit notice** now waits a tick for the next round, since rounds can be further apart than a beat. Not measured by itself.

## Flushes stopped the node

`lsm-tree` syncs four or more files under the lock that every read takes, at the end of each flush and merge. Applying took that lock
too, to count runs. So each of a store's three trees stopped its only thread, every few seconds. Reads now use a second handle, which is
shown each list of files afterwards. That leans on parts of the library that its manual hides.

With each `fsync` made to take 10 ms, we asked three stores for a page every 4 ms for 24 s. Before, 25, 50 and 27 answers took over 35 ms, and
afterwards 18, 1 and 3. The machine was very busy, most of all in the first two pairs, and the builds also differ in other changes.

## Nodes with several cores should not wait

A default cluster under `mixed` had become slower than 0.1.0. The cause was the exchange's 4 ms of gathering at each hop, which
is now only for nodes of one core. Three runs of 12 s on 8 cores of a quiet machine:

| | p50, ms | p99, ms | Cores |
|---|---|---|---|
| 0.1.0 | 10.9 to 11.1 | 21 to 23 | 4.7 |
| Gathering for 4 ms | 17.7 to 18.3 | 35 to 37 | 3.6 |
| **For 1 ms** | 8.4 to 8.6 | 18 to 19 | 4.9 |
| Not at all, which would leave a busy line's packets unbounded | 7.1 to 7.2 | 16 to 17 | 5.0 |

The figures for slow syncs below are from before this change.

## The build

| | µs a commit | µs a delivery in `pairs` at 6,000/s | Build, beside others |
|---|---|---|---|
| `--release` | 403, 361, 364 | 338, 291, 320 | 200 s |
| **`--profile dist`: fat LTO, one codegen unit** | 356, 333, 342 | 303, 240, 272 | 900 s |
| `--release`, and the allocator never returns memory | 374, 376, 365 | | |

Thin LTO gained nothing: 317, 326 and 323 in the runs of the first table. A store takes back only about 10 MiB in 25 s from the
kernel after giving it up, so the allocator keeps its settings. Our one attempt at a profile-guided build made no usable profile.

## Tried or priced, and not kept

| | Why |
|---|---|
| Deciding a beat's commands together, for warm caches | 306, 311 and 329 µs, which is within the noise, for up to 1 ms more |
| Waiting 5 ms for company, with that | No fewer syncs to speak of, and about 1 ms more |
| Sending to one follower at once and to the other on the tick | Priced at 5% of a small machine. Those stall for tens of milliseconds, and the quicker of two followers is what hides that |
| Trios of stores | A store sends as many messages either way |
| Followers that apply late, in batches | Priced at 3% |
| Handing the lead from a busy store to a quieter one | With one partition each, leading is most of a store's work. The other would then be fuller than the first was |
| Background threads that yield, or run only when the core is idle | In a model, a lowered priority delays others by 3 ms at the 99th percentile. The alternatives left merges 5% of a full core, or nothing |

## What is left

With 120,000 accounts and 22,000 rooms, just after a restart and on a busy machine, a commit cost about 900 µs, where the small world cost 560. Deciding
was 19% of that, queries 13%, flushes and merges 12%, the disk's thread 8%, applying 7% and Raft's core 6%. Point reads, within the first two, were 14%.
A read that misses the page cache still blocks the node's thread.

**With syncs of 5 ms**, a default cluster's median at 200 messages a second was 22.3, 23.3 and 23.8 ms, which meets the goal of 25. The
build before had 23.3, 24.6 and 24.2, so the earlier miss was the busy machine. With free syncs it is 4.2.

**An idle default cluster** takes 9.2 to 10% of a core, against a goal of 5%: the stores 6, the log 3 and the workers 0.7. With one thread for each
node it is 6.4 to 7.0, so a third is threads waking each other. Even stores that slept would leave nearly 4%, for each node's check
of the log, so we did not build that.
