# Skipping lulls

## The problem

`bump_stamp` is the position of a room's last message, call or poll. The worker searched back over 128 events, and then gave the place where it had stopped.
So when 200 users of a bridge joined a quiet room, that room moved to the top of everyone's list.

## Options

Only the chosen one was built. Reads were counted, and nothing was timed.

| Option | Why not |
|---|---|
| Keep the stamp in the room's totals | Each message's body would grow. A commit does not know its position, and the stamp differs for a reader who ignores the sender or may not see the message |
| A row that each message writes | One more write in the main job |
| Search without a bound | Right, but 3,000 joins take over ten reads on each cold worker, and it grows from there |
| **Search without a bound, and store what it may skip** | Chosen. The same 3,000 joins take three reads of the timeline and one of the row |

A *lull* is a stretch in which no event bumps. Each room has one row for its newest, written by the commits that prolong it. A message writes nothing, and neither do
the first eight events after it, so reactions in a busy room cost only a count in the leader's memory.

The row is only a hint. Without it the search reads on and gives the same answer, so old rooms are right before, during and after their migration.

The search ends early in two cases. At a message from before the user came that they may not see, the stamp is that of their join. After 10,000 messages of ignored users, the next one counts.

## What the table meets

| | |
|---|---|
| Forks | It describes the timeline, which only grows. History that fills a gap never bumps |
| Readers | The search applies sync's own `Viewer` and ignore list. The row is the same for all |
| Removal | It holds one place and no content. A redaction keeps an event's type, and after a purge the search ends at the floor |
| Credentials, rehearsals | None apply |
| Retries, failures | It is written in its events' commit, and goes back with them in a restore. A new leader continues it from the row |
| Size | One row for each room |
| Upgrades | It is written and asked for from format 7 on. The migration `find-lulls` extends each room's lull backwards |
| Moves | Imported events pass through the same commits |

## Tests

`crates/sync/worker/tests/sync/bumps.rs` and `crates/store/history/tests/history/lulls.rs`.
