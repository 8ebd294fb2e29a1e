# Deciding ahead of replication

A write is answered after two rounds of consensus: its partition's and the log's. If a room's next write waited for
them, one room could take only as many writes a second as one lone writer gets. We measured that writer at 110 a second
on a shared disk (median 2.8 ms, with a long tail of fsyncs).

## An overlay, and one task for each partition

| Option | Verdict |
|---|---|
| Decide inside Raft's apply | On paper. Every replica would sign and resolve, and one slow room would stop its partition |
| Hold the room's turn until its commit is applied | On paper. Simple, but a hot room gets one write for each round |
| **Decide on an overlay of rows not yet applied** | Built |

The leader is one task. It runs quick commands itself, taking owners in rotation, and puts each commit's rows in a
persistent map that the next command reads through. A command that needs time is run again on a thread of its own, at
low priority, with a snapshot of that map. Commits gather into one entry, and two entries may be in flight. We have not
compared two with one.

These are 700-byte messages through `history::commit`, without signing or auth rules. Three replicas of one partition
and one log node ran in one process, as a release build with fsync on, on a 32-core machine with a load average of 16
from other work. It is one run of a throwaway harness built on the rig in `tests/replicated`.

| Writers | Rooms | Commits/s | p50 | p99 |
|---|---|---|---|---|
| 1 | 1 | 110 | 2.8 ms | 55 ms |
| 16 | 1 | 3,492 | 4.1 ms | 14 ms |
| 256 | 1 | 14,951 | 14 ms | 45 ms |
| 256 | 256 | 13,924 | 15 ms | 71 ms |

One hot room goes as fast as 256 rooms, which was the aim.

## Entries name the one before

Commit numbers alone do not guard an overlay. Suppose a leader drops its overlay and starts again in the same term
while its old commit 5 is still in flight. The old 5 lands, the new 5 is refused, and the new 6 is accepted although it
was built on the new 5. So each entry has a random id and names its predecessor, and applies only right after it. We
found this on paper, and `pipeline.rs` keeps it as a test.

## Every reply rides behind an entry

A refusal, a no-op or a repeat writes nothing, so nothing would show that its leader had been deposed. A read barrier
would, at the cost of a second path with its own ordering against the first. Instead such a reply waits for the next
entry, empty if need be, and then for the position of the newest commit sealed before it. Under load that is free. On
an idle partition a refusal costs an fsync.

## Repeats

A command's reply is a row of its own commit, keyed by the request id, so it fails over with the commit. Keeping the
replies in the leader's memory would save a row, but a new leader would have to load them all before its first write.
Replies and bodies expire 524,288 commits later. That is a count and not a time: 35 s at the fastest rate above,
against the 10 s for which a caller resends.

## Known limits

- A full queue refuses a resent request like any other, so a 429 can follow a first attempt that took effect.
- A job can run twice, if its leader dies between the job and the commit that deletes it.
