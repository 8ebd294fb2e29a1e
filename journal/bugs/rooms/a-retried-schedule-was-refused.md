# The retry of a scheduled event was refused

Found by the model-run test of clients.

## How it showed

A user lost the answer, was muted for a moment, and got 403 for his retry. The event was sent all the same.

## Cause

The room's trial came before the store could tell a repeat.

## Fix

After a refusal the worker looks the event up, and gives its id if it is among those that the user can still read.

## Test

`retried_schedule_is_refused_but_sent.py`.
