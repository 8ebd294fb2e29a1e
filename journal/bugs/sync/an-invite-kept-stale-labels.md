# An invite kept a stale `is_dm` and stale lists

Found by reading.

## How it showed

In `/v4/sync`, a write of `m.direct` or of a tag said nothing of a room to which the user was only invited.

## Cause

All three places that tell of changed labels picked the joined rooms.

## Fix

They pick every room that a list can hold, so invites and knocks too.

## Test

`invite_keeps_stale_labels.py`.
