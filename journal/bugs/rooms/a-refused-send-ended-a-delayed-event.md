# A refused `send` ended a delayed event

Found by the model-run test of moderation.

## How it showed

A suspended user asked for a delayed event to be sent now. She got 409, and it was never sent.

## Cause

The claim treated a request as it does the timer, and made the refusal final.

## Fix

The request gets `M_USER_SUSPENDED`, and the event stays scheduled.

## Test

`refused_send_destroys_a_delayed_event.py`. `a_suspended_account_reads_and_leaves_but_says_nothing` had asserted the old outcome, and now
asserts this one.
