# Delayed state failed before the finalize

Found by the model-run test of the fixes to delayed events and removal.

## How it showed

In format 5, after a store's outage, the last of several delayed topics failed with "You have set this state since". Its user had set none.

## Cause

As read from the code: its stamp was the position at which its worker first asked for the claim. An event ahead in the line could get a
later one.

## Fix

Before format 6 the worker passes the fence at the first grant, and keeps that position. The cost is that until the finalize the event can
land over a write made between its claim and that fence, as it could in 0.4.0.

## Test

`delayed_state_is_dropped_before_finalize.py`.
