# A ban gave back a forgotten room

Found by the model-run test of the move.

## How it showed

Bob left and forgot a room, and was then banned. After the move he read its history.

## Cause

Only the row of his current membership was asked whether he had forgotten.

## Fix

For a ban, his joins, invites and knocks are asked.

## A related lead

`/state` for a user who had left was seen to differ after a move. We compared it in 30 seeded rooms with kicks, bans and a split, and 24 differed. In 22 she had been banned: where we read Synapse's status it was 403,
and Halyard gives the state as of her removal. One room was world-readable, so Halyard gives its current state. In one, Halyard also had a key that another server had set just before her kick. None is a fault of the move.

## Test

`forgotten_history_returns_after_a_ban.py`, under `tests/known_issues`.
