# After a failed last pass, a deleted registration token made an account

Found by the model-run test of the move.

## How it showed

A last pass found damage, and Synapse was started again. There a registration token, an alias, a pusher and a block were removed. All four were in
force after the move. A later test saw the pushers push what the next passes brought.

## Cause

A last pass wrote these by ordinary commands, and kept no note of them.

## Fix

It notes each before it writes it, and every pass begins by taking back all that is noted. That covers marks on files too. Erasures, purges and all
that goes to other servers wait until the pass has found no damage. The same mistake kept account data, key backups and whole accounts whose rows
Synapse had deleted, and a device whose refresh tokens a killed pass had not reached. Each file takes one more commit.

## Test

`second_last_pass_keeps_what_was_revoked.py` and `failed_last_pass_pushes_history.py`, under `tests/known_issues`. `tests/clients/test_move_series.py`
compares a series of passes with a single one.
