# A suspended user could not redact by `/send`

Found by the model-run test of guards.

## How it showed

Her own redaction passed by `/redact`, and got 403 by `/send`.

## Cause

The exception belonged to the route.

## Fix

Both routes put the draft through one check, which leaves it only its target.

## Test

`a_suspended_account_reads_and_leaves_but_says_nothing` in `crates/halyard/tests/accounts/moderation.rs`.
