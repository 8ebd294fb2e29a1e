# A login without a refresh token outlived a removal

Found by the independent test of clients and connectors.

## How it showed

Ann logged in with `offline_access`, and later once more without it. The provider then removed her, and refused the first login's token. No session ended, and it was
never asked again. This came with the fix that keeps a later login's token as a spare.

## Cause

Traced: `note` kept the second login as the spare although it had no token, and the refusal promoted that spare where it should have ended the sessions.

## Fix

A login that brings no way to ask is never a spare. Cost: a provider that withdraws the earlier token at such a login signs that user out once.

## Test

`fixed/login_without_a_token_outlives_a_removal.py`, seen to fail without the fix.
