# Reading rows as of a position

Any replica answers a read, and it is often ahead of the reader. The storage engine's snapshots do not help: they are
of now, not of a position, and a token may be days old.

## Every row is stamped with its commit

The stamp is added when an entry is applied, so a command need not know its own number. That matters because a slow
command is numbered when it ends, after others that began later. Stamps are commit numbers, not positions, since a
position is known only after the rows are replicated. A query translates at its edges.

| For a key that changes | Verdict |
|---|---|
| One row for each version, keyed by commit | On paper. Every read is a range scan with no help from bloom filters, and listing a room's state passes over every old version |
| **The newest value in its own row, and older ones in a second table** | Built, as `Versioned`. The usual read is one lookup, and only keys that changed since the position cost a seek |
| **The last eight values inside the row** | Built, as `Recent`, for read marks and the like, which would otherwise grow without end. A reader more than eight writes behind is refused and asks again |

Members and other state have separate key ranges, so a lazy-loading client never pays for the members. In a release
build with three replicas in one process, on a shared machine, two reads of each took:

| Read, over loopback | Time |
|---|---|
| One member and the other state, in a room of 80,000 | 1.1 and 1.5 ms |
| That room's heroes, or its last 20 events | 0.9 to 1.0 ms |
| All its 80,000 members | 0.68 and 0.96 s |
| The room list of a user in 5,000 rooms | 25 and 28 ms |

These are from before the change in `large-commits-in-pieces.md`. The whole member list costs about 10 µs a member, and
has not been profiled.

## Each event is stored once

Timeline, deltas and state hold ids. A body is stored without its events and rebuilt on demand, so a redaction rewrites
one row and every old read shows it. The one other copy is the next state event's `prev_content`, which a small index
finds. A body already in a node's cache is not corrected: only workers that follow the log fetch bodies, and the
redaction reaches them next.

## Unread counts are a subtraction

Counting for each member would make a message cost as much as the room is large. The room keeps a running tally, each
event remembers the tally at its place, and a member's mark is the tally where they last read, spoke or joined. Only a
personal mention writes to someone else's row. The price is that counts follow the default push rules and not a user's
own, that threads are not counted apart, and that a redacted message stays counted.

## Remote users are in the member index

We meant to index only local users. But a remote user's device change must find the rooms that we share with them, and
so must `device_lists.left`. It costs one more row for each remote member.

## Overwritten rows, and a receipt that went missing

The fault checker (seed 4) found a sync that lacked an acknowledged receipt. Receipts are indexed by the commit that last
wrote them. A second receipt, applied on the replica but after the reader's horizon, had moved the entry out of the range
being read, and the first value was gone. We had argued that a later range would deliver it, which is true and breaks Fresh.

We then went through every overwritten row that sync reads.

| Row | Was | Is |
|---|---|---|
| Receipts | Missing if overwritten after the range | `Recent`. The index is scanned to its end, and later entries are wound back |
| Account data, markers, key counts, sessions | After eight overwrites since the horizon, a value that might have no position yet | The query is refused with 429, and a retry has a newer horizon |
| Read marks | The same, and the mark could lie beyond the room's tally | Held within the tally. Refusing would let one fast sender fail the load of 128 users |
| Forgotten rooms | Not forgotten, if forgotten again after the horizon | `Versioned` |
| A deleted device | Gone once the replica has applied the deletion | Unchanged: its inbox goes in the same commit, so an early 401 is the safe answer |

Keeping every version would be exact with no refusals, but receipts and markers outnumber events and would never be deleted.

Redacted messages still count as unread. The counts are a room's tally less a member's mark, so lowering the tally would
move the mark of everyone who has read past the message. Only mentions by name are withdrawn.
