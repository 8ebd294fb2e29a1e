# An event that is dated a day back is never pushed

**Replaced** by [Badges, and giving up without a clock](../../badges-and-giving-up.md).

Found by the model-run test of recorded requests.

## How it showed

A store's clock was two days behind while Bob spoke. His message was seconds old, and Ann's gateway never got it.

## Cause

A push is given up after a day, which is measured from the event's timestamp to the worker's clock. The timestamp is the store's, or another server's.

## Why it is open

Commits carry no time, so the timestamp is the only age that survives a restart. Without it, a pusher that returns after weeks would push all that it
missed. Storing a time with each commit is a change of format, and has not been tried.

## Test

`tests/known_issues/fixed/push/clock_jump_drops_pushes.py`.
