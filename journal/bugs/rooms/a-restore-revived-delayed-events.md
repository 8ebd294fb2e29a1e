# A restore revived delayed events

Found by the model-run test of connectors.

## How it showed

After a restore another server got a message that had been cancelled, and a sent one again.

## Cause

A claim did not ask whether history had been lost since the event's row was written.

## Fix

Such an event fails when it falls due, unless its user has restarted it since the loss. The cost is that one which nobody had touched fails
too, so a caller whose client died then stays in the call until their membership expires.

## Test

`restore_sends_a_cancelled_event.py`.
