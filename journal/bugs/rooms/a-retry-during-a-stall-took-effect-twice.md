# A retry during a stall took effect twice

Found by the model-run test of the fixes to writes and sync.

## How it showed

Clients hung up on `createRoom` and registrations while the store stood still, and tried again before it resumed. All eight got two rooms.

## Cause

Both tries went on together, so the second read before the first had left its note.

## Fix

A try whose client has hung up makes nothing. If its write had already left the worker, a retry can still come before the note.

## Test

`retry_during_a_stall_takes_effect_twice.py`.
