# A message that waited for its key through a purge was then served and pushed

Found by the model-run test of clients.

## How it showed

`purge-history` took the reply to a hidden message. When the key came, that older message was listed whole.

## Cause

The purge passes over what waits, and [made up for that](a-waiting-message-escaped-every-purge.md) only if the message was then not listed. Its place in a gap had gone with its reply, so it was listed at the end.

## Fix

A message that a purge has passed over is never listed, and loses its content once it is judged.

## Test

`a_message_that_waited_through_a_purge_is_not_listed_if_it_is_accepted`.
