# A restore between two passes lost all one-time keys

Found by the model-run test of the operator's tools.

## How it showed

The unused cluster was restored, or its folder copied. The move ended without damage, and no key could be claimed.

## Cause

No key from before a possible loss of history is given out. Their digest was unchanged, so no pass sent them again.

## Fix

The digest also covers where history was last lost.

## Test

`copied_folder_loses_moved_keys.py`, under `tests/known_issues`.
