# An expired token read on through its parked poll

Found by the model-run test of the admin API and sign-on.

## How it showed

A poll brought a message that was written 30 s after its token had expired.

## Cause

Expiry was checked only before the poll parked.

## Fix

It is checked each time that the poll wakes.

## Test

`expired_token_reads_by_its_parked_poll.py` in `tests/known_issues`.
