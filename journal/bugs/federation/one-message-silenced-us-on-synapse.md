# One message that Synapse could not store hid our later ones there

Found by the model-run test of federation, as a lead. Fourteen odd contents were then sent to Synapse in room versions 5 and 10.

## How it showed

Any user of ours could send a message whose `org.matrix.labels` repeated a label or held an object, or before version 6 an integer beyond 64 bits. Synapse stored neither it nor our next two messages.

## Cause

Synapse fails on such content, and our later events cite that one.

## Fix

Our own users get 400 for it. Other servers' events are judged as before, since the specification allows them. Synapse may fail on other content that was not tried.

## Test

`content_that_synapse_fails_to_store_is_refused`.
