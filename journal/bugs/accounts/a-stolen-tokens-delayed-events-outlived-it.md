# A stolen token's delayed events outlived it

Found by the model-run reading of the docs.

## How it showed

A message that was scheduled before `/logout/all` was sent after it.

## Cause

Only a deactivation, a lock or a suspension stopped delayed events.

## Fix

Whatever ends all of a user's sessions, or all but one, cancels their scheduled events in the same commit. A call's member events are spared, or the user would
stay in the call. One device's logout leaves them, as before: to outlive its client is what a delayed event is for.

## Test

`logout_leaves_delayed_events.py`.
