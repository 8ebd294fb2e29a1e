# Purging up to a floor

Nothing could be deleted. A message of 735 bytes took 1,515 for good, so a billion need 1.5 TB a copy, and no operator could honour
`m.room.retention` or remove a room. The hard part is what must not change: any token gets exact state, and a late branch merges.

## What is deleted

| Option | Left of a message | Why not |
|---|---|---|
| Delete its node too | About 100 bytes, by estimate | A branch that cites it needs a claimed state, a replay looks new, and every walk over a room's numbers must skip holes |
| Redact it in place | Over 780 | Clients page through blanks for ever |
| **Delete history's rows, and prune the node** | **425**, measured | Chosen. The graph cannot tell the difference |

The 425 are the node, the index from its id, and the answer to a retry. The node cites its auth events by number, and counts as its own redaction, which
every rule that could restore content already respects. In a room that has never had another server the node could go too. That is not built.

## When it stops being served

Hiding by a mark and sweeping later needs a check in every read, and a missed one leaks. Instead each step deletes what it passes, in one commit, so
there is no third state. The cost is that a large purge takes effect gradually, and an expired message is served until the hourly round.

In one run of an unoptimised `serve`, 9,700 messages went in 8 s. Sends to that same room took 27 ms at the median and 104 at worst, against 18 and 27 before.

## Telling sync

A flag on each page would have had to pass through the worker's shared reads and both dialects. Instead a page that reaches the floor ends with an event that
nobody can see and that has a gap before it, and a step names its last event as redacted, which makes caches drop all up to it. No line of sync changed.
A read of a timeline costs one more point read.

## Whose clock

History goes in order, so one event dated next year would keep all after it. Each partition notes the time hourly, in one row, which bounds every event's age.
Data from before the first note has only its dates, so one over a day ahead counts as none.

## A wrong guess

The first version deleted the holes below the floor, so that nothing would be fetched. A property test plays each random history into two rooms, purges
one at random, and compares every answer. Its eighth seed differed: the graph reads from the holes how deep our missing history goes, and tells a replay from news by that.
After a purge, an old event could have become a tip. Holes now stay, and only clients' reads pass them by.
