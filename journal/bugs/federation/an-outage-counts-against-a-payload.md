# After an outage, a moment of 500s shuffled to-device messages

Found by the model-run test of the fixes. Release 0.4.0 does not have it.

## How it showed

A server gave 502 for 33 s, and then 500 for a fraction of a second while it took empty transactions. Its user got the messages out of order.

## Cause

A payload is blamed for failures that have lasted 30 s, and that time included the outage.

## Fix

The 30 s count only answers such as 500 in a row. The three minutes for other failures begin anew whenever an empty transaction fails too.

## Test

`an_outage_counts_against_no_payload`, and `tests/known_issues/fixed/federation/outage_then_brief_500_shuffles_mail.py`.
