# Passing holes

## The problem

A client that pages past a hole which no server fills must be told when it is filled after all. [The first fix](bugs/history/a-hole-was-filled-in-silence.md)
had readers note what they passed, and put a *notice* into the timeline: an event that nobody can see, with a gap before it. Model-run tests then found seven faults in it.

| Half | Faults |
|---|---|
| Noting was a side effect of each way out of a page | Relations did not note. One way out noted without reading again. A failed write was ignored. Only messages told that they had waited for a key |
| A notice was an entry of the timeline | It emptied a first sync, lifted its room in a sliding list, and eight of them hid the last event from an upgrade |

## Who must be told

The options were weighed on paper.

| Option | Verdict |
|---|---|
| Every commit that lists history makes sync `limited` | No state at all. But each page that one member scrolls back would reset every member's timeline, and make them fetch members and rotate keys |
| Only if something is listed before the hole | A page of history cuts every fork, so ordinary backfill has such holes all the time |
| Only if the hole is old | History from before our join is fetched years later |
| Only if the filler has seen a failure | The reader who passed may have used another worker |
| Never pass a hole | One made-up parent would hide all that is older |
| Carry it in the reader's token | Sync is never given a page's token |
| **A hole is a barrier until the room has made it passable** | Chosen |

So some write is needed: whoever fills a hole cannot tell ordinary backfill from a late gift unless the failure was recorded. What changed is that the record is now
a permission, not a note. A page has one way out, which asks for it, and a page that lacks it ends before the hole. Forgetting to write can then only shorten a page.

That lets the room decide alone, where it files a late event: **unless the next hole of that gap is a barrier, someone may have been there.** The graph no longer
says which events waited for a key. Those leave no hole, so the rule covers them, and any later cause of delay too.

Two things are added to it. A message that is sent to us late is always announced, since it is news. A redaction never is: ordinary backfill lists one behind its reader
whenever a page parts it from its target, and that reader sees the target redacted.

The background's failures make nothing passable. Nobody has passed those holes, so filling them needs no `limited`.

## How sync is told

| Option | Verdict |
|---|---|
| A notice, which each reader skips | What we had. The timeline has over ten readers |
| A table that sync asks | One more read for each room of a cold sync |
| **A count in the room's totals** | Chosen. Sync has the totals already, at any position. It is `limited` if its two tokens differ in the count |

A first sync has no earlier token, so it sees nothing. The events of the same sync are no longer cut off, as they were by a notice.

Pushers and bridges need the ids of late news, which a table keeps by commit. The pushers' query turns its rows into notices.

## What it meets

| It meets | Answer |
|---|---|
| Forks | The count is no state, and never falls |
| Readers | The count reveals only that the room's timeline grew. Pushers and bridges judge each message as before |
| Removal | The table has only ids. A row goes when the floor passes its commit, and with its room |
| Retries | A hole is made passable only while it is open, and twice is once |
| Failures | Without a majority a page ends before the first barrier, and the next gets 503. Holes that are passable already are read past |
| Size | One row for each passable hole, until it is filled, and one for each commit with late news |
| Upgrades | Until the finalize the room writes a notice, by the new rule, and a page must write each time that it passes a hole. Stored notices stay, for the tokens from before them. The store leaves them out of activity, and of every read that has no such token |
| Moves | An import announces nothing |

Credentials and rehearsals do not apply.

## Tests

`crates/halyard/tests/federation/backfill/random.rs` plays random graphs with withheld, late and key-waiting events against five kinds of reader in five dialects. The old code failed 20 of its
25 seeds. `passing.rs` beside it shows that ordinary backfill stays quiet, and what a room without a majority serves.
