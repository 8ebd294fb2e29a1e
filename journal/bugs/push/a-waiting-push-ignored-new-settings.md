# A waiting push ignored new settings

Found by the model-run test of clients.

## How it showed

After a gateway's outage an invite was pushed to a user who had blocked invites since, and a message whose sender was ignored by then.

## Cause

A page of events was judged once.

## Fix

A notification keeps its scene. If a record has named the account since the round began, the rules are read again before the call, and it is
judged anew if they differ. That costs one more read for such a push.

## Test

`blocked_invite_is_pushed.py`.
