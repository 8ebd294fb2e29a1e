# A list of sticky events

## The problem

A sticky event must reach a device whose timeline was cut short or filtered, and one that joins later. Nearly no room has any, so finding
that out must take no read of a store. Only the chosen options were built, and nothing was timed.

## Knowing that a room has none

| Option | Why not |
|---|---|
| Ask the store whenever a timeline is `limited` | One more read for each room of each initial sync |
| Scan the last hour of the timeline | A busy room has thousands of events in it, and a late event is filed in an old gap |
| Keep them as state, and send deltas | Expiry would need a commit, and every reader of state would have to leave them out |
| **The latest expiry, in the room's totals** | Chosen. Each commit and each load already brings the totals |

The totals are a released struct inside others, and cannot grow. Their `encrypted` flag became an enum whose first two variants read as the `bool`,
so a room that never had a sticky event stores the same bytes as before.

A device that keeps up gets them from the worker's recent commits. Any other shares one read of the room's list.

## What followed

**Events are rendered once, but a sticky one says how long it has left.** It alone is rendered for each reader.

**A server that joins gets them as history.** They precede its join, so they are filed in a gap, and no commit's timeline has them. The commit names
them among the events that changed, and the worker then asks the store.

**A limit for each sender bounds nothing**, since another server makes up senders freely. The bound is on the room's bytes, and the heaviest server loses first.

**Soft failure was final at first**, against the spec. Now one row names a room's soft-failed sticky messages, and each change of state in a room with other servers reads it.
One that passes is listed, but becomes no tip, which the spec allows. As a tip it would bring the state of its branch in without a resolution having been checked.
The row holds 32, since one commit may have to list them all. Any other is shown once an accepted event cites it. A message that is dated ahead counts its time from that listing.

**Two readers had their own idea of when it ends.** For other servers the graph worked the end out as if the event had just come. So one that was dated ahead
stayed open to servers that joined after it had expired. The graph now asks the timeline. And a user who joined after its sender's erasure got its empty copy from `/event`, despite the history visibility.

**What held when it was tried.** `/context`, `/relations`, `/threads` and `/messages` give nothing that surrounds it, and nobody who is invited, kicked or banned gets it. A room's list also came whole
through a split from 16 partitions to 32. That took 40 s, and was not kept as a test.
