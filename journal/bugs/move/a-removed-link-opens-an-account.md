# A sign-on link that Synapse had removed opened an account

Found by the model-run test of the move.

## How it showed

An admin replaced a user's link between two passes. After the move the former subject still signed in as that user, who was an admin.

## Cause

A pass only added links.

## Fix

Links are now [entries](../../moving-in-from-synapse.md#any-series-of-passes): only a last pass writes them, and the next pass takes them back. The
last pass takes one more write for each link. A move needs format 6, and one that 0.4.0 began is refused. What an ended move left cannot be mended,
since the cluster does not know which links Synapse still had. The guide says what to check.

## Test

`removed_sign_on_link_opens_the_account.py`, under `tests/known_issues`. `tests/clients/test_move_series.py` compares a series of passes with a single
one.
