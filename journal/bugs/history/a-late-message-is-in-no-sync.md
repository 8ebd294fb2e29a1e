# No sync told of a message that came after its descendant

Found by a model's comparison of the promises with the docs.

## How it showed

A message that was sent to us after its child got 200, and was listed in `/messages` alone. A client that had already paged past that place had no reason to look again.

## Cause

Sync may not show an event after one that cites it, and listing it in a gap published nothing.

## Fix

The room's next timeline is `limited`, so clients page back again. That is stored, from `finalize` on. It is not done for history that is fetched, since each page that a client
asked for would then reset its timeline, nor for messages from before our join.

A timeline's gap is kept on an event, so a room in which nothing more happens says nothing. A sync without events could say so only with a new kind of entry in the timeline, which was not built.

## Test

`a_message_that_is_sent_after_its_child_makes_the_next_timeline_limited`, which also asserts the silence until then.
