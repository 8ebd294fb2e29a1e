# A pusher that was set again waited out its pause

Found by the independent test of clients and connectors.

## How it showed

A gateway failed for 33 s, and the app set the same pusher again with a healthy one. Nothing came for 30 s. The earlier fix's script had this very case, but no line told
CI to play it.

## Cause

Traced: `set` returned before it announced the pusher whenever the row existed, so the task that slept was never woken.

## Fix

Every `set` is announced. Cost: one job for each.

## Test

`fixed/push/new_pusher_waits_for_the_old_one.py --again`, which CI now plays.
