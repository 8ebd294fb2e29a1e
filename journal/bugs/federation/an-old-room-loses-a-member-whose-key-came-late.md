# In room versions 1 and 2, a late key put a member out or emptied a message

Found by the model-run test of several servers.

## How it showed

A server could not fetch Carol's key for a few seconds, while she joined and others spoke. Once the room had been closed, its user's next message
put her out on every server. With history for members only, she got one of its messages without content.

## Cause

An id is no hash in these versions, so a fetched event without its key was dropped, lest a forgery keep the true one out. Its children were placed on a
state without it, for good.

## Fix

Such an event now waits as a hidden node, as in later versions, and two rules take the place of the hash:

- A checked event takes the id from a different one that is unchecked. That also ends the power of a join's host to keep a true event out.
- Events that rest on a forgery are tied to its number, and lost with it. So before an event waits, the server that its id names and up to three others of the room are asked for that id, and
  one that can be checked is taken instead. Nobody is asked if we have never had a key of that server, since the true event could not be checked either.

At first such an event was kept only in that last case, so a known server whose *new* key came late still lost its member. The cost is up to four requests for each event that waits.
A forgery can still take an id while none of those servers gives the true event, and what comes to rest on it by then stays hidden. Rooms that 0.4.0 has already forked this way are not mended.

## Test

The four `old_room_*.py` in `tests/known_issues/fixed/`, and `a_forgery_that_waits_under_the_id_of_a_ban_does_not_keep_that_out`.
