# A removed bridge's parked poll got a later message

Found by the model-run test of connectors.

## How it showed

A `/sync` that was parked before `bridges remove` brought a message that was written 3 s after it.

## Cause

The `as_token` was checked only as the request began, and the user's session lasts.

## Fix

It is checked again before the answer leaves, so the poll ends with 401.

## Cost

A bridge's sync passes the fence twice.

## Test

The finder's script, on real processes.
