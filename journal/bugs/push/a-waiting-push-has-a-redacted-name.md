# A waiting push had a redacted name

Found by the model-run test of bridges and pushes.

## How it showed

A push that waited for its gateway was sent with the room's name and the sender's display name, 7 s after both were redacted.

## Cause

The check before each call looked only at the event. The room's state was kept from when the event was judged.

## Fix

If anything in the room may have been removed since then, the event and its surroundings are read again, and the push is made from those. A call that
is held up compares what it would now say. That costs one more read for each such push, which includes all of a backlog that the worker does not
hold. A pusher with `event_id_only` needs none.

## Test

`a_waiting_push_loses_the_names_that_are_redacted` in `crates/halyard/tests/accounts/push.rs`.
