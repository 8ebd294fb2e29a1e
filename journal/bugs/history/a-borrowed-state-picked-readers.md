# A borrowed state picked the readers

Found by `tests/run interop honest`, in one room of 1,000 (seed 506).

## How it showed

A user who had come back could not page to a message from her first stay.

## Cause

Another server's user had left, and that server refused us the leave's parents and state. So [our current state stood in](../federation/a-last-leave-is-refused.md),
for good. It already had our user's later leave, which won every merge among the descendants. The reverse was a leak: a later join, or a looser
visibility, opened what had been said before it.

## Options

| Option | Verdict |
|---|---|
| Undo our users' leaves that are dated after the event | Built. A backdated event opened messages, and one that was dated later still hid them |
| Leave our users out of the borrowed state | Resolution would try their joins again, and could put them out of a room that has closed since |
| Ask for the state at each child, so that none inherits the loan | It rests on another server's word, and every use of "has a place" needs a second meaning |
| Ask a hidden message's author | It cannot take back a leak, and fails once the author has gone |
| **Replace the state when the parents arrive** | Chosen |

## Fix

The event is marked as a borrower. When its last parent has a place, their state replaces the loan, and the review that
[late keys](../../events-that-wait-for-a-key-are-nodes.md) use gives the descendants their states and readers anew. A page that hides an event waits up to 10 s for it.
[Claims are not replaced so](../../claimed-state.md), since a stranger could rewrite what an honest server told us. Nobody told us a loan, and
if the parents rest on a claim, its descendants stay in doubt.

Sync cannot take a message back. So while the loan lasts, a reader must also be admitted by our state at the event's date. A date can only close.

Two first guesses were wrong. With the right state alone, a crossing message that was dated after the leave stayed hidden, since its doubt still went by dates; so
the review lifts that. And the date closed nothing at first, since an audience looked only at users whose membership differed from the present one.

## What is left

If no server ever gives the parents, nothing shows whether they follow our user's leave, and the messages stay hidden. A message
on a loan that a slow clock dates before a join is not synced to that member, who must page to it. Release 0.3.0 did not mark its loans, so those stay.

## Tests

`crates/store/rooms/tests/rooms/loans.rs`, the random histories of `random_keys.rs` beside it, and two scripts: `tests/run known_issues farewell`.
