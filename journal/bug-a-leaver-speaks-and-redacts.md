# Someone who had left could speak and redact by dating it before our join

Found by the model-run test of the fixes to the graph.

## How it showed

Bob left and was demoted. His server sent a message with a depth and a timestamp from before our join, and it was synced as new.
While he was still listed as a moderator, such a redaction erased a recent message. No release had this.

## Cause

[The rule for earlier messages](bug-history-soft-failed-after-a-join.md) took his word for when he wrote, although the parents came after our join.

## Fix

The parents must be from before our join too, and a redaction never counts as history. An honest one is
[found in the history before a rejoin](bug-a-rejoin-revives-an-undone-member.md).

He could still build on an event that had crossed our join, and was then heard, with a tip on an old state. So such a message is now of the
past: it is no tip, and is listed before our join. That much he can still do, since an honest message looks the same.

## Test

`someone_who_has_left_says_and_erases_nothing_by_dating_it_before_our_join` and
`someone_who_has_left_is_not_heard_by_building_on_an_event_from_before_our_join` in `crates/store/rooms/tests/rooms/dishonest/`.
