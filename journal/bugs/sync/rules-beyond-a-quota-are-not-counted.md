# Unread counts leave out rules beyond a quota, and some old events

Found by reading.

## How it shows

An account's 257th keyword, or its 65th pattern, pushes and is not counted. Events that formats 2 to 4 did not number are never unread, even for a member whose rule was there then.

## Cause

A room tries all its members' conditions on each event, in its own turn. Read marks are numbers of alerts, so none can be put in between.

## Fix

None. These were weighed against the code, and none was built.

| Option | Why not |
|---|---|
| No quota | One account's 1 MiB of rules would hold up every message of its rooms |
| Refuse a rule beyond it | Pushes obey such rules today, and `long_patterns_and_names_are_matched_like_short_ones` requires it. Moved accounts would still have them |
| Try those rules when counting | Each load would read all that is unread, for ever |
| Number the old events | Every later alert, label and mark of the room would move, in a migration that serves meanwhile |

## Test

`keywords_and_wildcards_each_have_a_quota` and `a_poll_that_format_4_stored_is_not_unread_for_a_member_whom_polls_notify`, which assert the faults.
