# Erasure by replacing files

Redacted text and acknowledged to-device messages stayed in the data folder for good on a quiet server.
[A first attempt](bugs/history/redacted-text-stays-on-disk.md) erased after every write, left the journal and the files of large
values as they were, and let any member cause a rewrite of every replica.

## The rule

Nothing tracks where a text went. Every file is replaced on a schedule that is stored on the disk, and that no request can
bring forward. [The manual](../docs/erasure.md) has the steps. Apart from the chosen ones, the options below were judged on paper.

| For the rows | Verdict |
|---|---|
| Copy each replica into a new tree, as a snapshot does | Writes made meanwhile must reach both trees, and the switch is a new moment at which to crash |
| Have `lsm-tree` move any file of values that has one stale byte | The setting holds for every merge, so ordinary ones would copy events again and again |
| **Merge all levels, with a filter that replaces each large value by itself** | It is an ordinary merge, and the filter is also the place to rest |

| For the Raft logs | Verdict |
|---|---|
| Copy the live entries and votes to a new database | It stops the one writer or needs two, and a mistake loses a vote |
| Patch `fjall` to start a journal on request | A fork to keep |
| **Write the large values again, and fill the journal until `fjall` replaces it** | Up to 64 MB a day, through the paths that the damage tests already cover |

The first attempt's full merge left a file of values for two reasons. It still held live values, and even a dead file is
dropped only at the end of the *next* merge. A merge of an empty level is enough.

## Copies in live rows

Replacing files is half of it. Reading every table's type found these:

| Copy | Why it stayed | Now |
|---|---|---|
| Undo rows | Only later commits swept them | The leader also sweeps daily. A reader behind that sweep is refused and asks again, so no clock can cause a wrong answer |
| A to-device message, or a changed event, in its commit's summary | Kept for 524,288 commits | Revised as the rewrite passes |
| A row written by a commit of over 256 KiB | It holds the row that it replaced, for good | The same |
| A room's newest event, set aside for a dead server | It is on that server's partition, and was redacted only as it was sent | The sender checks each one daily |

Summaries are revised by what the tables now hold, and not dropped by age. On an idle server a worker may still want a
week-old body, and the audit reads its hash.

## Invites from outside

An invite brings a few state events, without their ids, and they were stored in it for good. They now go when the invite ends. While it is open, a
redaction of any event of a state key takes out that key's entry, unless it equals the room's current value.

We first meant to drop the whole copy once we are in the room, and show the room's own state. That needs a delta which repeats the invite, so its user
would have been notified twice. The price of the chosen rule is that an invite which is answered or replaced and then comes back has no name. An existing test showed
that we also end an invite on one server's word, and go on asking for a week. Such an invite keeps its copy until we stop.

The invite's reason stayed for another cause. When such an event comes again with its auth chain it gets a second node, and a redaction found only that.

## Acknowledgements

A worker tried once to store a device's acknowledgement, and not at all beyond 1,024 at a time. It had noted it in memory, so the device's next token was no
news. It now keeps each device's newest until it is stored. An ordinary poll does what it did. A repeat may come hours later, when a restore has given
the same numbers to other messages, so each is stamped with its era.

## After a long stop

All steps are then due at once, and two fixed waits were to put them in order. But a sweep needs a leader that agrees with the log, the check of
what is set aside needs a worker, and a purge needs the group. With any of the three held back, a test found the text still there after the
files had been replaced, and their next turn was up to four days away.

| Option | Verdict |
|---|---|
| Count the seven days from the start | The manual said so for a while. It is a weaker promise |
| The files wait for the earlier steps | One replica that waits for its group would hold up the Raft logs of the whole node |
| Replace the files again an hour later | A guess, and twice the work after every long stop |
| **A step that comes over 36 hours after its last leaves a new number, and files replaced under another are due** | No work is repeated if the order was right |

A leader notes when it found no copy at all, so the first write to an idle partition causes no rewrite. A worker does not know when its
predecessor last checked what is set aside, so whatever its first round redacts counts as late.

The log's own replicas kept their last 20,000 entries for good, since records hold no text. But behind relays, release 0.1.0 put
bodies into them. Every group now purges by age.

## What it costs

Every changed replica is rewritten every four days, whether or not anything was redacted. On a large server something always
was. A rewrite cannot resume, because `lsm-tree` lets us merge only whole levels. So the unit of work and of free space is one
replica, and partitions should stay small enough for that.

With one of three stores killed, a partition of 40 MB and a clock that jumped a day every 14 s, a redacted text was gone
from both others after two jumps. One client's median write took 14 to 16 ms on every day, and its slowest 145 ms, against 29 ms
before the first jump. That was one run of a debug build on a shared machine, and says nothing of a large replica.

## Wrong guesses

We took the purge to be free while a follower is down. In that run the leaders began 10,827 snapshots for the dead node, each
with a read of its rows and a line in the log. A snapshot now starts with an empty piece.

We meant to have the test decompress every file. LZ4 writes out the first copy of a random text in each block, so a plain
search finds it. The test shows that by finding every text before the week, and every kept one after it.

## Copies that outlive the seven days

| Copy | Why erasure cannot take it |
|---|---|
| `set-aside-N/`, `outvoted/` | Either may hold the only copy of acknowledged rows, as they did for splits that 0.4.0 had forced. A damaged database cannot be rewritten, and another history has no place for our redaction. So only deleting all of it would do, and only the operator knows whether that is safe |
| A replica that waits for its group | It cannot know of the redaction, or whether its group will keep it |
| The archive | To restore a moment it must hold that moment's rows. A restore [redacts again](amending-a-restore.md) what was taken down later |
| A replica without room for its rewrite | The engine only appends. An alert says so |
