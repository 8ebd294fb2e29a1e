# A keyword rule gave no highlight in the unread count

Found by the model-run test of sync.

## How it showed
Ann had a rule that highlights `cake`. A message with that word was counted, but not as a highlight. In a room that she had muted but for
mentions and keywords, it was not counted at all.

## Cause
A room's partition counts once for all members, by the default rules. It does not know their own.

## Fix
Keywords go the way of the ignore list. The query for a member's counts carries them, the store searches the unread events, and the worker
then searches each new message as it carries the counts forward. Matching when an event is written was rejected: it would put every member's
patterns on the path of each message.

Only users with a keyword that highlights pay for it.

| Who | Pays |
|---|---|
| A store | One query for each unread room when the user is loaded, of at most 1,000 events and a tenth of a second of matching. It runs with the long reads, so it holds up no other user's delivery |
| A store, again | After a redaction or a partial receipt among highlights, a keyword in a commit of several events, or 64 to 128 commits for which the user was away |
| A worker | One pass over each new message for each keyword, as a push takes. After a few milliseconds it leaves the count to the store |

A message that gets its content late is now always counted again, since it may have gained a keyword.

## What is left
A keyword over 1,000 events back is missed, for the reason that [other counts stop looking back](bug-counts-stop-looking-back.md).
`known_issues/sync/keyword_far_back_is_not_highlighted.py` shows that.

## Test
`a_keyword_highlights_even_in_a_room_that_is_muted_but_for_mentions` in `crates/halyard/tests/accounts/unread.rs`. The models of the store's
counts and of a device both draw keywords.
