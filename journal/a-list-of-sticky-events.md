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

**Soft failure stays final.** The spec judges a soft-failed sticky event again whenever state changes. Our verdicts change only in a review, which a late key
starts. A call member whom this hides is seen with their next event.
