# One disk for many groups

## The problem

A store hosts up to 16 groups on a disk whose sync takes about 1 ms, with one core. The groups must share syncs, and no
async thread may wait for one.

## Options

| Option | Verdict |
|---|---|
| Each group writes to fjall itself, and one thread syncs | On paper. fjall holds its journal's lock during a sync, so every apply would block an async thread for that long. |
| One database for logs and one for rows | On paper. Applying would never queue behind a sync, but two journals have no common order, so each purge of a log would first have to sync the rows. |
| One database, and one thread that does every write | Built, and since replaced for rows: see [rows without a journal](rows-without-a-journal.md). Applying is a write that needs no sync, and waits at most for the one in progress. |

With one proposal in flight a group of one takes 0.6 ms. With one in flight in each of 16 groups it takes 1.4 ms, for 6.5
times the throughput. At 256 in flight it makes 55,000 proposals of 1 KB a second, with a p99 of 24 ms that we have not
taken apart. These are closed loops from `cargo run --release -p halyard-replica --example throughput`, with all nodes in
one process (four async threads and one disk, 5 s a row, a 32-core AMD EPYC virtual machine at a load average up to 20):

| Replicas | Groups | In flight | Proposals/s | p50 | p99 | A follower applies after the leader, p99 |
|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 1,667 | 0.6 ms | 1.1 ms | |
| 1 | 1 | 256 | 55,503 | 3.7 ms | 23.8 ms | |
| 1 | 16 | 16 | 10,882 | 1.4 ms | 2.1 ms | |
| 1 | 16 | 256 | 52,490 | 4.0 ms | 26.9 ms | |
| 3 | 1 | 1 | 1,144 | 0.9 ms | 1.3 ms | 0.2 ms |
| 3 | 1 | 256 | 37,305 | 5.2 ms | 37.9 ms | 7.8 ms |
| 3 | 16 | 16 | 5,338 | 2.2 ms | 11.1 ms | 3.6 ms |
| 3 | 16 | 256 | 28,371 | 6.7 ms | 49.7 ms | 5.8 ms |

Each group's rows have their own keyspace, and record in it how much of the log they reflect. So any view is a snapshot,
building one costs nothing, and installing one changes a single name. With a shared keyspace, replacing or dropping a
replica would write a tombstone for each row.

## What we found in fjall 3.1.13

| Finding | How we knew | What we do |
|---|---|---|
| The journal's checksums leave out each batch's sequence number, which decides whose write wins. | A test flips every seventh byte of a journal in turn. At byte 1,099 the database opened without complaint and held a wrong row. | We walk the journals before fjall does, and require rising numbers. |
| A journal that cannot be parsed is silently cut there, even an older one with newer ones after it. | Read in its source. | The same walk refuses that in older journals. For the newest, a count of syncs kept outside the database tells a torn tail from lost writes. |
| Nothing ties a batch to the one before, and sequence numbers have gaps of their own. | The fuzz test once cut out exactly one batch, and the database opened without a log entry. | Each sync records how many batches there have been, and the walk counts them. |
| A torn last batch whose end marker survived is reported as corruption. | Read in its source. A power cut can write pages out of order. | We cut the tail off ourselves, keep a copy, and let the count of syncs judge. |
| A finishing flush advances the visible sequence number, so a snapshot can show half of a batch. | Read in its source; not reproduced. | Only the writing thread takes snapshots, between batches. Readers share them. |
| It panics on some damaged files. | Debug assertions fired in the byte-flipping test. | A panic while opening counts as damage. |
| A compaction that meets a bad block reports only "poisoned". | Read in its source. The node would have exited again after each restart. | After any failure, the next start reads every table. We do not treat the failure itself as damage: a passing error on all three nodes would then discard all three copies. |

The walk ties us to fjall's journal format, which is one more reason that its version is pinned.

## Wrong guesses

- We feared that a flush could put a purge of the log on disk before the rows that justify it. fjall syncs its journal
  before every flush, so a crash keeps a prefix of all writes, and purging needs no sync of its own.
- Our first test of a damaged table never saw an error. It had read the rows before damaging them, and the cache answered.
