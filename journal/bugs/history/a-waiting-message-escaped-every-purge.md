# A message that waited for its key, and was then rejected, escaped every purge

Found by the model-run reading of purging.

## How it showed

Its node kept its text for good. No client was served it.

## Cause

The sweep of unlisted messages passes over one that waits, and never goes back.

## Fix

A commit that judges an event which the sweep has passed, and does not list it, cuts it down. One that 0.4.0 has already left so keeps its text.

## Test

`a_message_that_waited_through_a_purge_keeps_no_content_if_it_is_rejected`.
