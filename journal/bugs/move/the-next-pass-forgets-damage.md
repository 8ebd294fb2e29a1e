# The next pass forgot an account's damage

Found by the model-run test of the operator's tools.

## How it showed

A piece of account data was refused, or a backed-up key could not be read. The next pass ended without damage, and a mended row never came.

## Cause

A part's digest was noted with its last piece, whatever had become of the others.

## Fix

A part is noted as incomplete until all its pieces are taken. An inbox or a backup is complete only if as many rows were read as Synapse counts.

## Test

`next_pass_forgets_the_damage.py`, under `tests/known_issues`.
