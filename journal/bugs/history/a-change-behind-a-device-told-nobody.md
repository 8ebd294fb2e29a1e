# A device kept a message empty, or never got it

Found by the model-run test of forks, where the empty message was the commonest difference in 1,179 random rooms. Release 0.6.0 has all of it.

## How it showed

- After a split, an honest server passed on a message without its content. The author then sent it whole, and no sync said so.
- A message on a claimed state crossed a member's leave. Only `/messages` asked its author, so a device that synced never learnt of it.
- A reader passed a gap with over 1,000 holes, and was not told when one of the others was filled. That was found by reading.

## Cause

Only a new listing counted as a change behind readers. New content and new readers did not. A reader made passable only the holes that it had read.

## Fix

`late::announce` now also makes syncs `limited` when a message gets its content back, and when a review or an author opens a live event to someone.
The client then pages to it.

| Not announced | Why |
|---|---|
| Content that a reader's page fetched for history | Each page would reset every member's timeline |
| Messages that the operator had hidden | The same |
| State | Current state is synced again as a delta |

An errand asks the author whenever a doubt hides a live event from a member whom the claim admits. Passing a gap with 1,000 holes or more makes all
of them passable, up to the 10,000 that order events.

| The errand meets | Answer |
|---|---|
| Readers, removal | It holds only ids, and asks the graph afresh, by the code that paging uses |
| Retries, failures | A repeated admission changes and announces nothing |
| Rehearsals | It goes through the usual client of other servers |
| Size | 1,000 items a commit, and about 5,000 for one room and server. It ends a week after its last item. Paging asks for the rest |
| Upgrades | It starts from format 8 on |

Each such change costs every member of the room one `limited` sync. A client that ignores an event whose id it knows still keeps the empty copy.

## Tests

`announcing.rs` in `crates/store/rooms/tests/rooms`, `a_member_who_only_syncs_is_told_of_what_crossed_his_leave_behind_a_gap` and
`synced_message_stays_empty.py`.
