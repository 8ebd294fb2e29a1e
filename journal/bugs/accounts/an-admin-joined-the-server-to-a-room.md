# An admin could join the sender of notices to any room

Found by the model-run test of the fixes to access.

## How it showed

The admin API's `/v1/join` took `@_server` as its user.

## Cause

Only the user who gives the level in a takeover was checked.

## Fix

`force_join` and `make_room_admin` refuse that account as their user too.

## Cost

None.

## Test

`fixed/moderation/somebody_acts_as_the_server.py`.
