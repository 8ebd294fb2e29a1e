# A refused takeover gave the level all the same

Found by the model-run test of accounts.

## How it showed

`make_room_admin` for a banned user got 403, but the user had level 100 afterwards. The room's owner could then neither unban nor
demote them.

## Cause

The levels were written before the invite was known to be possible. A forced join likewise left its invite behind.

## Fix

Both send their events in one commit, or none of them.

## Test

`refused_takeover_gives_the_level.py`.
