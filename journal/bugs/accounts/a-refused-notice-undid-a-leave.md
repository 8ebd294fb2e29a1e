# A refused notice undid a leave

Found by the model-run test of the fixes to access.

## How it showed

A notice that got 413 or 403 joined its user to the room of notices that she had left.

## Cause

A probe tells whether a notice is a repeat, and any refusal of it was taken to mean that it is not.

## Fix

Only the refusal that the probe asks for means that. The store gives it after every other check.

A user's first notice still makes the room before it is checked. `reading/refused_first_notice_makes_a_room.py` expects that.

## Cost

None.

## Test

`fixed/effects/refused_notice_undoes_a_leave.py`.
