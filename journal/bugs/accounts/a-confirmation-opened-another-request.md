# A confirmation for one request allowed any other

Found by the model-run test of clients and sign-on.

## How it showed

A user confirmed at their provider that one device be signed out. A request to erase the account named that session, had a body of over 64 KiB, and
got 200.

## Cause

The check of a session removed a foreign one from the body, and the handler believed whichever was left. A long body skipped the check.

## Fix

Handlers no longer read the session from the body. They get an `OwnSession`, which only the check can make, so a request that skips it has none.

## Test

`confirmation_opens_another_request.py` in `tests/known_issues`.
