# `redact` read only the timeline

Found by the model-run test of moderation and that of the operator's tools.

## How it showed

After a purge, redacting a user reported success and left their name and topic. Exports and lists of files missed them too. A message that
had crossed the ban stayed whole on other servers, and was not named.

## Cause

All three walked the listed timeline, which has neither state below the floor nor soft-failed events.

## Fix

They share one walk, which goes on through the room's graph for whatever is not listed. It passes over rejected events, and costs two more
point reads for each event. Its cursor keeps its form, and 0.4.0 reads the new part as the end.

## Test

`what_is_not_listed_is_found_once` in `crates/store/rooms/tests/rooms/removal.rs`, `redact_misses_state_below_the_floor.py` and
`redact_misses_spam_that_crossed_the_ban.py`.
