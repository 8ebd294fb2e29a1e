# `initial` wiped a banned room's state

Found by the model-run test of clients.

## How it showed

On `/v4/sync`, a second list got a room that its user was banned from with `initial`, so the client dropped what the first list had been sent.

## Cause

Only joined rooms counted as held by another list.

## Fix

So does a room that the user is out of, if another list has reached back to it.

## Test

`initial_wipes_a_banned_rooms_state.py`.
