# A purged message was pushed

Found by the model-run test of connectors.

## How it showed

A message was redacted and purged while the gateway was down. When that returned it got the text.

## Cause

An event that was not found counted as not redacted.

## Fix

It counts as gone.

## Test

`purged_message_is_pushed.py`.
