# The status was in order a second before writes worked

Found by the model-run test of recovery.

## How it showed

After a forced recovery, `status --wait` ended, and writes were still refused for lost history.

## Cause

By our reading there were two delays. A node that has long been in doubt asks again only once a second, and the status did not look at doubt.
And a partition's leader repeated its last refusal for 500 ms, whatever happened meanwhile.

## Fix

The status names the nodes that are in doubt, if nothing else is amiss. A leader stops refusing when its node's doubt ends.

## Test

The script `in_order_while_writes_are_refused.py`.
