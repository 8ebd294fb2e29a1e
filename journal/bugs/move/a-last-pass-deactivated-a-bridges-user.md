# The last pass deactivated a bridge's own user

Found by the model-run test of the latest fixes. It was a regression of [giving that user an account](a-bridges-name-was-free.md).

## How it showed

A first pass read the registration, and the file was moved before the last. After `bridges add`, the bridge's requests got 403 `M_USER_DEACTIVATED`, for good.

## Cause

The account had been copied, had no row in Synapse, and no file named it any more. That is how a deleted account looks.

## Fix

A pass notes with the account that a bridge's file named it, and such an account needs no row. So the user of a bridge that was dropped between two passes stays, without a password.

## Test

`tests/known_issues/fixed/move/move_deactivates_a_bridges_user.py`.
