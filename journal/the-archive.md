# The archive, and copies made of files

## Problem

A backup was whole, went through one process, could not resume, and lost all that came after it. To restore, every node read all of it, and two of the
three copies were then sent again. A rebuild streamed rows from one view: a second of silence began it again, and it took the live p99 from 32 to 290 ms.

Apart from the chosen ones, the options below were judged on paper.

## What follows a base

| Option | Verdict |
|---|---|
| The row writes of each batch, captured as it is applied | Every replica pays for each commit, and the buffer is memory. A whole restart or a long outage of the bucket then costs a new base of everything |
| **The Raft entries, read back from the log** | They are already compressed, on disk and on three nodes. The stores' CPU a write was 2.7 ms with the archive and without |

Entries already name their predecessors by random ids, so the archive needs no epochs to keep histories apart. A restore to the latest moment, a forced
recovery that lost nothing, and a split all go on with the bases that are there.

## A base, and a rebuild

| Option | Verdict |
|---|---|
| Rows from one view | A restart loses the view |
| Rows from several views, mended by the entries since | Applying an entry reads rows, such as a large commit's deferred pieces, so it goes wrong on rows from its future |
| Rows, compared by the hash of each range | Both ends read everything again, and a busy partition differs in every range |
| **The tree's files, kept by their hashes** | Files never change, so neither end has to remember anything. No row is decoded, and the tree is opened at its own levels, which pins no index |

The price is that files hold deleted text until their rewrite, so erasure reaches the archive six days later than with rows. And only one replica has
those files, so a follower stays with its source when the leader changes.

## Who writes

| Option | Verdict |
|---|---|
| Each partition's leader, each second | 256 partitions make 22 million requests a day, and each new leader has to find where the last stopped |
| Conditional writes, to fence a deposed leader | Not every S3 server has them |
| **The log's leader runs rounds, with one object for each store, and overwrites nothing** | 62 stores make 2.7 million puts a day. The newest cut is all the state there is |

## Two clusters, one archive

A rehearsal that kept `[archive]` wrote cuts with higher numbers than the real cluster's, so "latest" was the rehearsal's, and its expiry could delete the real bases.
The manual only warned of it. Nothing in a restored cluster says whether it is a rehearsal.

| Option | Verdict |
|---|---|
| A restored cluster writes only after a command | A real restore, made in a hurry, would run unarchived |
| Compare the nodes' addresses | A rehearsal in another namespace has the same ones |
| Look for new cuts | An idle cluster writes none |
| Yield only while the other is heard | A forgotten rehearsal would step in at the very moment that the real cluster is lost |
| **The writer renews a claim, and a cluster that sees it renewed notes for good that it is a rehearsal** | Costs a put every 3 s, and 20 s without archiving after a restore, or a forcing under another leader |

A rehearsal that starts while the real cluster is down still passes for its replacement.

## What it gives

One run of `bench/copies.py`, whose figures are in [Performance](figures-of-0.4.0-and-0.5.0.md#copies). A rebuild took the p99 to 1.7 times its usual value, and the bases left
it as it was. Files and the throttle were not measured apart, and the 290 ms above are of other data.

A single backup still took it to 3.9 times. The command shared a core with the sync node, and synced each file only at its end. It now syncs each piece, and on a quiet machine doubles the p99. Lowering the command's priority made no difference that the noise let us see. There a rebuild took it from 5 ms to 12.5.

## Wrong guesses

- A follower's first call fetched a whole small snapshot before its leader had begun to keep the later entries. The first call now only takes a turn.
- We waited for a silent source only as long as its files would take to copy again. For 30 MiB that is less than a restart.
- After a restore to an earlier moment the status was in order, since the archive's last whole cut was seconds old. But that cut was of the history which had been given up.
