# A keyword rule gives no highlight in the unread count

Found by the model-run test of sync. Open.

## How it showed
Ann had a rule that highlights `cake`. A message with that word was counted, but not as a highlight.

## Cause
A room's partition counts once for all members, by the default rules. It does not know their own.

## Fix
None. Two were weighed, and neither was built.

| Match | Costs |
|---|---|
| When counting | A read of every unread event in each of the user's unencrypted rooms, at every load. With 200 unread rooms and the usual bound of 5,000, that is a million reads before a first answer, and the count is still wrong behind the bound |
| When writing | A job that carries each user's rules to all their rooms, and every member's patterns on the path of each message. One member could slow a room for all |

## Test
`known_issues/sync/keyword_is_not_highlighted.py`.
