# A takeover undid another change of the levels

Found by the model-run test of accounts.

## How it showed

A moderator whose demotion had just been acknowledged had the level again after `make_room_admin` for somebody else.

## Cause

The call wrote back the levels that it had read, on no condition.

## Fix

Its commit names the state that it read, and is refused if the levels or a ban have changed since. The request then starts again.

## Test

`takeover_undoes_another_change_of_levels.py`.
