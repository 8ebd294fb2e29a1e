# An intruder whom nobody could kick stayed unreported

Found by a model's reading of the known issues.

## How it showed

A backdated join let someone into a closed room where none of our users may kick. The operator was told nothing.

## Cause

Only a kick was reported.

## Fix

This case is logged with the user's id, and reported. The user still stays, since every server must follow resolution.

## Test

`a_backdated_joiner_whom_no_user_of_ours_may_kick_is_reported`.
