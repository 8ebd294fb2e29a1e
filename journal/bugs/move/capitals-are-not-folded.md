# An old name with capitals no longer matched its lower case

Found by the model-run test of the operator's tools.

## How it showed

On Synapse `@Ann` could log in as `ann`, and nobody could register that. After the move the login failed, and a stranger got `@ann`.

## Cause

Only the typed id and its lower case were looked up.

## Fix

The move stores which account the lower case stands for, in a table of format 6. A login takes one more read.

## Test

`moved_capitals_are_not_folded.py`, under `tests/known_issues`. Also `test_what_cannot_come_is_named` in `tests/clients/test_move_faults.py`.
