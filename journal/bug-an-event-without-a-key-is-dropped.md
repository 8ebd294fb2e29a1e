# An event whose signer's key could not be fetched was dropped for good, with 200

Found by the model-run test of recorded requests.

## How it showed

A server that gave no key for two minutes, or answered 404 or 500 once, lost its relayed events, and so did a ban of its
user. One 500 to a fetch of history gave up the events that needed it. A receiver whose clock was days behind dropped events
in the same way.

## Cause

A sender takes our 200 as final, and there was nowhere to keep an event that could not be judged yet. The only other choice
was 503, which holds up all that the sender has for us.

## Fix

Such events are stored as an errand before the 200, and judged again until they can be. So are a room's events that have been
put off for two minutes for any reason. A 5xx from another server is now a passing failure, so a server whose
`get_missing_events` always answers 500 no longer gets a gap in its place. Its events are [fetched singly](bug-a-failing-list-of-parents-held-a-room.md), or wait.

For each room and server, 5,000 events or 16 MiB are kept. An errand that is over half full and has not grown for seven days is
given up, or it would shut out all later events. `only_events_outlast_seven_days` in `crates/federation/api/src/errands.rs` holds
that no other is.

## Test

`an_event_whose_signer_gives_no_key_is_judged_once_it_does` and
`the_ban_of_a_user_whose_server_gives_no_key_costs_no_later_event` in `crates/halyard/tests/errands.rs`.
