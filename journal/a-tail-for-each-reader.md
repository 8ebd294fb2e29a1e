# A tail for each reader

## The problem

Events had neither `unsigned.age` nor `unsigned.membership`, so that one rendering could serve everyone. A model-run trial of Element Web showed the price.
A call did not ring on a device whose clock was 90 s fast, and a newcomer saw "Unable to decrypt" on each earlier message. `age` differs for each answer and
`membership` for each reader, and delivering messages is the main job.

## Options

A micro-benchmark wrote one event of 700 bytes, with the real JSON writer and a copy of the code around it, at `opt-level=3` on one core of a busy Xeon.
Times are the range of three runs, and instructions are callgrind's, with the loop.

| For each event | ns | Instructions |
|---|---|---|
| Copy the shared rendering, as before | 13 to 14 | 123 |
| Render it whole for each reader | 121 to 152 | 1,557 |
| Copy the shared head and read the clock, with no tail | 80 to 89 | 252 |
| **Copy the shared head, and add `age`**, as for a sender's member event | 27 to 28 | 235 |
| **The same, with `membership`**, as for a message | 28 to 30 | 320 |

`unsigned` was already an event's last member. So the shared *head* now ends with `"age":`, and each reader adds the digits, the membership and any
transaction id. That replaced the separate path for an event's sender. The clock costs five times as much as a tail, so an answer reads it once, and only if it has events.

An answer with one message and its sender thus takes about 100 ns more, of which 70 are the clock, and about 50 bytes more. The whole path was not timed.
The next step would be one reading of the clock for a whole burst.

## What keeps its shared form

- An event of 4 KiB or more is still deflated once. Its tail joins the answer's own text, which followed it anyway, so there is no further piece.
- Long lists of state are deflated in blocks of 128 events, and have neither field. An age would be stale by the second reader, and a tail for each event would end the sharing.
  The spec makes both optional.
- A bridge's transaction is repeated under its id, and must not change. The spec also leaves `membership` out there.

## Which membership

MSC4115 asks for the state just after the event. Sync cannot reach the graph. It has the user's changes of membership by commit, and each event's *audience*, which
records a different membership only where that changes who may see the event.

| Option | Why not |
|---|---|
| The membership after the event's commit | The first guess. History fetched after a join is filed under the join's commit, so it would all say `join`, in the very case that matters |
| Record every difference in the audience | Exact, but one page of history would need an entry for each local member and event, against an allowance that refuses the commit. Stored events would still lack it |
| **By place, and absent where the place cannot tell** | Chosen. It needs no row and no read |

We first told fetched history by its place too, and by an invite's date. That was wrong, since such history can hold changes of membership that this server
never saw, and can lie on either side of those that it did. Sync shows none of it. So `/messages` and its kin now ask the graph, in one read for a page that has any,
and the comparison of dates is deleted. The field is absent where the event's state is unknown or only lent, and before the finalize. Nothing new is stored.

What stays inexact is a message on a branch beside the user's join that arrives after it, in a room with `shared` history. It says `join`, which clients also assume of a missing field.

## Tests

`crates/sync/worker/tests/sync/readings.rs`, and the two tests named `fetched_history_...` in `federation/backfill/reading.rs`. Tests that compare two answers now leave out the value of `age`.
