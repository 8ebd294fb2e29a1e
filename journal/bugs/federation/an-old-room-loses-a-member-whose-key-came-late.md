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
- It is kept only if we have never had a key of the server that its id names. The true event could then not be checked either, so a forgery costs nothing that we
  would have had.

So a server that we know, and whose *new* key comes late, still has its events dropped behind others. To keep those too would let any member void
the events that rest on an id which he forges, since they are tied to the forgery's number. Rooms that 0.4.0 has already forked this way are not mended.

## Test

The two `old_room_*.py` in `tests/known_issues/fixed/`, and `a_forgery_that_waits_under_the_id_of_a_ban_does_not_keep_that_out`.
