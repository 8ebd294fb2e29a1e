# No sync told of a message that came after its descendant

Found by a model's comparison of the promises with the docs.

## How it showed

A message that was sent to us after its child got 200, and was listed in `/messages` alone. A client that had already paged past that place had no reason to look again.

## Cause

Sync may not show an event after one that cites it, and listing it in a gap published nothing.

## Fix

The notice has since [left the timeline](../../passing-holes.md).

The commit that lists such a message also adds a *notice* to the timeline: an event that nobody can see, with a gap before it, like the stub of a purge. So sync is `limited` at once, and clients page back again.
That holds from `finalize` on. It is not done for history that is fetched, since each page that a client asked for would then reset its timeline, nor for messages from before our join.

The first fix put the gap before the room's next event, so a silent room said nothing. The model-run test of clients then found that such a message was never pushed. The notice now names the messages, and pushers read them.

Bridges were not sent it, and their API has no gaps. So the notice's commit now queues the message itself, for each bridge with a joined user who may see it. It comes
after its reply. Such a commit goes through the room's members once for each bridge that follows it.

The cost: until the next event, a first sync has an empty timeline for that room.

## What is left

The message is never unread. Counts are differences of a running tally, so it could be counted only at the notice. That lies after the newest event that a client can mark as read, so the
count would stay until someone spoke. That was not built.

## Test

`tests/known_issues/fixed/history/late_message_tells_nobody.py`, `a_message_that_comes_after_its_reply_is_sent_to_the_bridges_that_may_see_it`, and the two `a_message_that_is_sent_after_its_child_*`, of which one asserts what is left.
