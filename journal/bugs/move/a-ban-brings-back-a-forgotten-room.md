# A ban gave back a forgotten room

Found by the model-run test of the move.

## How it showed

Bob left and forgot a room, and was then banned. After the move he read its history.

## Cause

Only the row of his current membership was asked whether he had forgotten.

## Fix

For a ban, his joins, invites and knocks are asked.

## Test

`forgotten_history_returns_after_a_ban.py`, under `tests/known_issues`.
