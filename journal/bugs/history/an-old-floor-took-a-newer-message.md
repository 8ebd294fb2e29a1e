# A purge without a cutoff still destroyed a newer message

Found by the model-run test of the fixes to forks.

## How it showed

Release 0.6.0 purged a remote room up to a date before our join, and a hole was still open in that part. After the upgrade and the finalize, a message came on an old branch. It was dated
after the cutoff and before our join. It got 200, was listed nowhere, and other servers got it empty from us.

## Cause

A floor from before format 8 has no cutoff, and neither has an import's. [The first fix](a-new-message-was-purged-on-arrival.md) used the date of the event's gap instead. That is later than the
cutoff if the purge ended inside the gap, or if the gap opened with an event that came late.

## Fix

Purged events keep their nodes, and were dated before the cutoff. So the latest date among them stands in for it. It is read from the parents of the first 32 events that were kept, and from the last
32 nodes that had come by the floor's commit. A date counts only if it is before that of the first kept event, since a purge also takes events that are dated far ahead. If none is found, the late event is kept.

Two other ways were weighed. A migration could store that date, but would not serve before the finalize. The date of the first kept event is easier to read, but is later than the cutoff too.

Cost: a few hundred reads for a commit with late events, in a room whose floor has no cutoff. The room's next purge after the finalize ends that. A message that we never had, and that is dated between the
last purged one and the cutoff, is now kept until that purge. No message that was purged comes back, since its node is known.

A message that 0.6.0 wrongly dropped looks like a purged one. If a kept event cites it, and it is older than the first kept event, its date can still stand in for the cutoff.

## Test

`a_purge_that_ends_before_our_join_takes_no_later_message_that_is_newer_than_its_cutoff` and `old_history_stays_away_after_a_purge_that_left_nothing_and_recorded_no_cutoff` in
`crates/store/rooms/tests/rooms/purging.rs`. `tests/known_issues/upgraded/old_purge_spares_a_newer_message.py` has the last release make the purge.
