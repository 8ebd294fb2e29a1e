# The cost of a commit

The goals were 300 µs of the stores' CPU for a commit, with its three copies and its reads, at 700 commits a second for
each partition; and 40,000 events/s in `pairs` on 8 cores. **Both are missed**: 510 to 534 µs, and about 21,700 events/s
at saturation. The first is met at 2,300 commits a second for each partition, where it was 243 µs.

## How we measure

`bench/commit_cost.py` runs three stores of one core, each leading a partition and following two, under an eighth of the
writes of `tern.toml`. It has two workers and a young database. So it leaves out the packets of 80 workers and the merging
of a large tree, and release 0.1.0 costs 550 µs here where a full-size run found 1 ms.

Three rounds in turn on a quiet machine, of 16 s and of 8 s. `fff883f` also has others' work on the exchange and on admission.

| | `7bac71a` | `fff883f` | The same with fat LTO and one codegen unit |
|---|---|---|---|
| µs a commit, at 4.4 commits to an entry | 582, 529, 556 | 534, 532, 510 | 474, 461, 436 |
| `pairs` at 22,000/s: µs a delivery | 197, 176, 185 | 175, 175, 170 | 163, 163, 166 |
| The same: p99, ms | 1,622, 508, 991 | 141, 148, 108 | 95, 85, 102 |
| Build, with the three at once | 214 to 233 s | 214 to 233 s | 713 s |

Every other figure below is one run on a busy machine.

## An entry costs ten commits

The same build cost 520 µs at 4.6 commits to an entry, and 243 µs at 20.5, with 3.4 times the traffic. That fits
**1.6 ms for an entry and 165 µs for a commit**, though warmer caches are part of the difference. So at 150 entries a
second for each partition, two thirds of the cost is [syncs, packets and Raft](what-an-entry-costs.md), and no work on rows can reach the goal.
Fewer, busier stores do: three carried 6,900 commits a second and were 56% busy.

A floor for the rest, with this storage engine: a commit is about 7 rows and 1.5 KB. Three copies at 2 µs to buffer, 7 to flush and 13 to merge make
66 µs. Hashing a message and a few point reads add about 20.

## Rows: the largest gap was one that short runs do not show

One tree on one thread, with 200,000 joins' worth of rows and then 900,000 commits of synthetic rows in Tern's mix, which is
21 minutes of a partition. It ends at 313 MB of tables. The six ran at once. Times are µs of CPU, for one copy of a commit.

| | Insert | Flush | Merge | A point read | A short scan | Runs of files |
|---|---|---|---|---|---|---|
| The library's skip list and levelled compaction | 4.6 | 8.3 | 30.8 | 4.1 | 33 | 4.5 |
| Our B-tree as the buffer | 2.1 | 7.0 | 27.2 | 3.8 | 32 | 4.5 |
| **And merging in tiers** | 2.0 | 7.2 | 13.0 | 5.0 | 39 | 5.6 |
| And no compression (tables grow by half) | 2.0 | 7.1 | 12.9 | 4.6 | 38 | 5.6 |
| No compression, and a buffer twice as large | 2.3 | 6.7 | 11.5 | 4.4 | 34 | 5.1 |
| No compression, and all filters pinned in memory | 2.0 | 7.1 | 12.9 | 3.4 | 38 | 5.6 |

Over three copies that is 131 µs down to 67. The last three rows were not kept: they gain little for their disk or memory.

- **The buffer** keeps 24 bytes of each key inside its nodes. The skip list missed the cache for each node and again for its key.
- **Tiers** make reads that reach the files a fifth dearer. The deepest merge rewrites all of a partition's tables, so it has
  its own thread and is put off unless twice their size is free. `lsm-tree` does not let us write a policy, so we steer two
  that it hides from its manual. In a model a row is rewritten at most 10 times by 10 GB of tables; we have run nothing that large.
- **Expiry** cost each replica a cold read and up to two tombstones a commit, from the 524,289th on. Merges now drop those
  rows in passing, and the deleting is gone. Its gain was not measured.

## Deciding

From profiles of the stores, in µs for an average commit. The machine was less busy for the second.

| | `7bac71a` | After | What changed |
|---|---|---|---|
| Hashing and signing | 23 | 8 | A message in a room without other servers is signed when one asks for it. An id does not cover the signature |
| Delivering to devices | 28 | 10 | One row lists an account's devices. A scan costs eight point reads |
| Receipts | 23 | 19 | The older receipt's event is read only if the new one may precede it |
| All deciding | 175 | 131 | Also, an acknowledgement looks its few messages up instead of scanning |
| Applying, on three replicas | 91 | 59 | The buffer |

A forged event must not get our signature, so one that arrives unsigned in a local user's name is refused by the graph too.

The fixes before this work cost little: checking stamps is 2 µs and counting unread messages 7, which was 9. No frequent write
makes an undo row, and the audit runs once for each leadership.

## Wrong guesses, and what was not built

- We expected rows to be most of the cost. They were a third.
- We expected about 100 µs from these changes on a quiet machine, and the young database showed 25 with everyone's changes
  together. Cache misses, which we removed most of all, are far dearer on a busy one. We did not profile the quiet runs.
- A tenth of `pairs` is the kernel clearing new pages. Stopping the allocator from returning memory gained nothing (178, 188, 172 µs).
- Content is still stored twice. Writing large values is 6 µs a commit, so half of that is all there is to gain.
- Acknowledgements are not merged. A worker has two a second for each partition, so they would have to wait for seconds.
- The store is about 40% of `pairs`. Even a free one would give 36,000 events/s, so the rest lies with HTTP and the kernel.
- LTO gains 13% on the stores and 6% on `pairs`, and triples the build. `CARGO_PROFILE_RELEASE_LTO=fat` with
  `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` turns it on.

## Slow commands and stuck jobs

Slow commands shared one queue, so one account's 300 large rooms stood before everyone's resolutions. Such work now names its
payer, who gets one thread and 64 places, and all payers together get half the threads.

An account's jobs ran in one line, so a rename stuck on one room held up its keys. A rename now has a queue of its own, which
is safe because it reads the profile when it runs and is stamped. Leaving rooms stays in line, after the keys that it must not overtake.
