# A retried push had text that was redacted meanwhile

Found by the model-run test of accounts.

## How it showed

A message was sent and redacted while the gateway was down. When that came back it was given the text.

## Cause

A notification was worded once, and then waited for as long as the gateway failed.

## Fix

Just before each call, an event that was read over half a second ago is looked up again behind the fence, and dropped if it is redacted.
That costs one read for each retry, and for each notification of a backlog. Within the half second a push and a redaction still race.

## Test

`a_push_that_waited_tells_nothing_redacted_and_nothing_from_after_a_ban` in `crates/halyard/tests/accounts/push.rs`.
