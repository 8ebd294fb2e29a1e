# Rows without a journal

We had to choose the storage engine and the Raft log's store, judged by the slowest 1% while files are being
flushed and compacted.

## The problem

`workloads/pairs.toml` asks for 20,000 events/s on 8 cores. With logs and rows in one fjall database (`b13dcb6`) we
saturated at about 11,000 with 2.5 cores idle. One thread inserted every row and also waited for every sync, and the disk,
which writes 354 MB/s, took 22 KB for each event of about 1 KB. Each event was written to the journal as a log entry,
to the journal as rows, to the log's tables, to the rows' tables, and again by compaction.

## Options

`halyard serve` on 8 cores of a 32-core AMD EPYC virtual machine, the simulator on the rest, fsync on, 12,000 events/s for
12 s. Latency is from a message's scheduled time to its delivery. Each row lists every run.

| Option | Commit | p50, ms | p99, ms | Disk writes an event |
|---|---|---|---|---|
| One fjall database, with 10 rows an event | before `e079b74` | 101, 168, 342 | 194, 291, 856 | 22 KB |
| Logs in fjall, rows in trees with no journal, values inline | not kept: `large_values` returning `None` | 16 | 91 | 19 KB |
| **The same, with values over 512 bytes in files of their own** | `e079b74` | 13, 13, 15 | 37, 38, 42 | 5 KB |
| The same rows, logs in `raft-engine` 0.4.2 | `6161cf0`, measured without the linger below it | 12, 14, 15 | 30, 32, 34 | 3 KB |

The runs are short. They hold dozens of flushes but only the first compactions of the rows, so they say nothing of a
database larger than memory.

On paper: a second fjall database for the rows would still insert on one thread, since fjall does that under its journal's
lock, and it syncs that journal under the same lock before each flush. RocksDB can turn its journal off, but takes 34
CPU-minutes to build.

## What we chose

Each group's rows are a tree of `lsm-tree`, the library under fjall. The Raft log is their journal. A group applies into
memory on its own task, memory is sealed only between batches, and the log is never purged beyond the last flush.

**`raft-engine` was faster, and we did not keep it.** It took 6 ms off the slowest 1%, and in one run each at saturation,
with a linger, made 19,600 events/s against 17,700. But it accepts a damaged tail without saying whether synced entries
went with it. Our count of syncs, the walk of the journal and the byte-flipping tests are built on fjall, and without
them a group of one could lose acknowledged writes in silence. `6161cf0` has none of them and has not been through the
fault tests. Porting those checks is the next step for this path.

## What it costs

- A start replays the log from the last flush, which comes every 4 to 12 MiB or 10,000 entries.
- A file of large values is rewritten only when a quarter of it is stale, so redacted content can stay on the disk for
  long, though it is never served. There is one such file for each flush.
- We run flushes and compactions ourselves, and use a few items that the two libraries hide from their manuals. Both
  versions are pinned.

## Wrong guesses and bugs

- We thought that the journal was most of the disk's traffic. Dropping it took 22 KB to 19. Keeping large values out of
  compaction, in logs and rows, took it to 5.
- We meant to let Raft apply the lost entries again. It does so only once it has a quorum, and the test with two empty
  disks found the third replica's rows without acknowledged writes. Each apply now notes its index beside the log,
  unsynced, and a replica replays to there as it opens.
- Each probe by a recovering peer read all unapplied entries to find the newest membership. That could now be
  megabytes, so the log keeps its memberships in memory.
- The library starts an empty tree where the file `current` is missing. We check for it first.
