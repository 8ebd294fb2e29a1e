# An index beside the rows

Staff who came from Synapse lost the search of messages on their first day: Element Web showed a raw 404. The search had to stay off the path of a write,
cost nothing while unused, follow every kind of removal, and never give a short answer without saying so.

## The options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Postings as rows, written with each message | A dozen more rows for each message, through Raft, on every server whether anybody searches or not |
| A role of its own that follows the log | Another kind of node to place and replicate. It would fetch every body, and history that fills a gap is in no body |
| An index that follows a partition's commits | A commit's summary expires after half a million more, and a backfill's commit can be silent. One watermark also makes a search wait for rooms that it does not need |
| **An index on each store, with a mark for each room, and the rows for the rest** | |

A search reads the *backlog* of its own rooms from the rows, and puts what may match in a small index in memory. So freshness does not depend on the index,
and the index can be written seldom and in bulk. Being behind is one case with one answer: the backlog is too long, so those rooms are indexed and the search waits or gets 503.

Only changes behind a room's mark need a note: a redaction, history in a gap, another audience. `events::put` is the one place that writes an event, so it writes the note.

## Smaller decisions

- **The store judges visibility, and the worker judges it again.** With the check only on the worker, `count` and `next_batch` would tell whether a hidden message has a word.
  The index has each event's commit and visibility, so a count is exact without reading every match.
- **Rank uses no statistics of the corpus.** They differ between replicas and over time, which would break paging, and they tell of other rooms.
- **Single characters and phrases for Chinese and Japanese.** A dictionary is tens of megabytes, and misses a word that it has cut differently.
- **A word is folded by Unicode's own tables and by the engine's.** Marks go by their combining class, case goes by way of the capitals, and the
  engine's filter takes `ł` and `ø` apart. Transliterating everything would join unrelated words, and dropping every mark would take the vowels out of Hindi.
- **An erased user's messages are found by nobody,** though some members can still read them. That is stricter than `/messages`.

## What was measured

[The manual](figures-of-0.4.0-and-0.5.0.md#search) has the table. All runs were on a busy machine.

- Indexing 2 million messages took 74 s of CPU, against 9 s for the same start and searches with the index in place. That is 33 µs a message. Nothing is indexed until somebody searches.
  Its effect on deliveries under a lived-in load was not measured.
- An earlier run on 6 million indexed 5.1 million in four and a half minutes, in 395 MB, and was stopped before it had timed any search.
- Ten million would have taken over 7 GB and an hour to send, and were not run.
- A search of 1,000 rooms takes 110 ms even for a rare word. So what each room costs before any match is the next thing to cut. Each takes the user's standing twice,
  its floor, and two scans for its backlog. That is a reading of the code, and no profile.

## Ten million messages

`bench/search.py 10000000 --searches 60`, on `halyard serve` with 16 partitions, with 32 cores of a very busy machine and the data in memory.
The index took 712 MB in 137 segments. The first search of 30 rooms waited 80 s for it, and the first of all rooms 142 s more. One run, as p50
and p99 in ms:

| Rooms | One of the ten commonest words | A rarer word | Two words |
|---|---|---|---|
| The busiest | 66, 215 | 17, 27 | 16, 28 |
| 30 | 90, 269 | 38, 69 | 41, 76 |
| All 1,000 | 163, 341 | 115, 238 | 96, 132 |

The commonest word has six million matches, and each is judged for the count. Each of six columns looked up the match's row by itself, and the
union of the rooms' postings was walked even if it held every event. Now the row is looked up once, and the union is left out if the matches
are few or the rooms hold half of the segment. In turn on four cores at a high priority, with the same counts, one run each:

| Rooms | Common, before | After | Rarer, before | After |
|---|---|---|---|---|
| The busiest | 31, 90 | 35, 94 | 12, 18 | 11, 18 |
| 30 | 68, 171 | 35, 91 | 23, 38 | 21, 31 |
| All 1,000 | 250, 522 | 145, 348 | 95, 142 | 87, 133 |

So the goal is still missed for the commonest words in all rooms. An estimated count is the next thing to try.

For a rarer word in all rooms, over half of the CPU is in three scans of the rows for each room: revisions, new events and erased users. They
could be skipped for a room with no commit since its mark. That was not done. A read receipt is such a commit, so it would help the benchmark
more than a real server, and not every revision is known to rewrite the room's totals.

## Blocks of matches, and Synapse on the same messages

Matches are now described 64 at a time, one column after another, and a match in the room of the one before needs no look-up. The count stays
exact. The two builds took turns on one set of ten million messages, on four cores at a high priority, with the same 60 terms for each row. These
are the p99 in ms of each run. The first of the old build's ran apart from the others, while the machine was much busier.

| All 1,000 rooms | Before | After |
|---|---|---|
| One of the ten commonest words | 418, 256, 201 | 227, 178, 216 |
| A rarer word | 172, 84, 62 | 91, 86, 74 |

In 30 rooms the commonest words went from 132, 93 and 82 to 72, 65 and 56. So the gain is small beside the noise, and **the goal of 200 ms is missed
in two runs of three for the commonest words in 1,000 rooms**, which have up to six million matches. Every other row was under 100 ms. Three more
runs of the new build had eight cores, while the machine was building a release. They were worse: 413, 520 and 285 ms in that row, and up to 344 in
others. In 10,000 messages on four such cores, no row was over 70 ms.

A profile of rarer words is nearly all seeks in the rows, for each room's backlog and erased users. Skipping those is still the next thing to try.

Synapse took about 15 events a second here while its rooms were made, so `bench/search.py --database` writes the same messages into its tables. Their
events have no parents or signatures, which spares it some reading. Both servers counted 923,537 and 6,180,808 matches of the commonest word. Synapse
1.167.1 ran as one process with PostgreSQL 15 on four cores, with its data in memory. It had 15 searches for each row, and 60 more for each row but
those of common words. Each cell is the worst p99 of the runs on four cores, in ms:

| Rooms | Common: Halyard | Synapse | Rarer: Halyard | Synapse | Two words: Halyard | Synapse |
|---|---|---|---|---|---|---|
| The busiest | 59 | 5,833 | 15 | 689 | 16 | 413 |
| 30 | 72 | 5,298 | 28 | 922 | 29 | 285 |
| 30, by rank | 70 | 5,260 | 33 | 948 | 27 | 524 |
| All 1,000 | 227 | 7,852 | 91 | 356 | 96 | 400 |

That is under half of Synapse's time in every row, also against its better run, which was 292 ms for rarer words in all rooms. Synapse's 60 searches
ran beside Halyard's, and its 15 while the machine was much busier, so the common words' ratio is flattered.

## What it meets

| It meets | What it does | Tested by |
|---|---|---|
| Forks | It indexes the timeline, and reads the user's memberships anew for each search | Random histories with competing branches and gaps, against a plain reading |
| Readers | `Viewer` and `Audience` on the store, and `Reader` on the worker | The same, and a running server |
| Removal | Redactions and purges count at once, from the rows. A sweep deletes them within ten minutes, and their segments are written again within four days. Erased and denied senders are left out | A word is sought in the files |
| Credentials | It makes none. A `next_batch` gives no right | |
| Retries | It writes nothing for a request | |
| Failures | The index has an epoch, an era and a position, as a token does, and is deleted if the log does not vouch for them. A searched store tells the others to keep one. A partition without a majority is searched if it can be read | A dead store, an old disk, a lost folder, a split and a restore on a cluster. Damage in memory. A forced recovery in a trial. No full disk |
| Rehearsals | The index reaches nothing outside. A result's context may fetch history, as `/context` does | |
| Size | The term, the page, the backlog and the matches are bounded. A search's cost grows with its matches in the user's rooms. A note stays for good, and is far smaller than what a purged message leaves | |
| Upgrades | 404 until the finalize, since earlier formats write no notes | |
| Moves | Imported history is timeline like any other, and a later pass's removals are revisions and purges | A move from a real Synapse |
