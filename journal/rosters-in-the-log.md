# Rosters in the log

**Problem.** With no current copy of one partition up, a worker that started could not tell who has a room there. If no other worker could lend the roster, every sync waited.

We had [passed over the log](going-on-with-one-dead.md#rosters), for a row for each user and partition, and for the seeding.

| Option | Verdict |
|---|---|
| The account lists its partitions | A join would have to write two partitions in order |
| A row in the log for each user and partition | By arithmetic 15 million rows for Tern lived in, which every snapshot of the log would carry |
| **The log holds the bitmaps in memory, as a worker does** | Chosen. About two bytes an entry. A record that names someone new writes one small row, and 1,024 of those are folded into one |

A new cluster needs no seeding, since the log sees each partition's first commit. After an upgrade, a restore or a forced recovery the leader reads one roster a second and orders it.
A partition that is down by then still holds everyone up. After a split both halves have the parent's roster until each is read.

Workers ask the log only after 3 s, and it gives ten rosters a second. After a whole restart, 77 workers could otherwise ask its leader for 30 each at once.

**A wrong guess.** We took it that an upgraded log never sees a first commit. But a small one that was killed replays its Raft entries from the start, and so made rosters of an earlier
release's records, which may name too few. Workers then called themselves healthy while the partitions still migrated, which four tests of old data caught.
Now only a first commit with a hash, which no earlier release wrote, begins a roster.
