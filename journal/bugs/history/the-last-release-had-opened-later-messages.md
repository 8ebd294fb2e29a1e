# Messages that 0.6.0 had stored stayed open to former members

Found by the model-run test of late history.

## How it showed

[A banned](a-banned-user-read-a-later-message.md) or [kicked](a-shallow-branch-undid-a-kick.md) user still read a later message after the upgrade, if 0.6.0 had stored it.

## Cause

Both fixes act when an event arrives. A listed event never moves, and keeps its audience.

## Fix

A migration looks at each event that is in a gap or rests on a claimed state. If it is dated after one of our users went, that user may read it, and the graph does not have them in the
room there, it gets an exception for them. Under `shared`, where exceptions could only open an event, one of `leave` now means that the user reads it only while joined.

Deciding when reading would have needed no finalize. But the date of a departure is in no list of memberships, and sync, paging and search would each have had to fetch it.
Making such an event `joined` would have needed no new meaning, but would have hidden it from all later members.

## Cost

The migration reads the keys of every timeline once. Until the finalize the old audiences hold, as they do on the nodes of 0.6.0. A former member also loses a message from before their
stay whose author dated it after their departure, until they join again.

## Test

`upgraded/former_member_keeps_what_the_last_release_showed.py`, also with `--kicked`.
