# A spent reset link worked again on a copy of the data

Found by the model-run test of the operator's tools.

## How it showed

After the operator had put back a copy of the data folder, a link that had been used set a password again.

## Cause

A link named the cluster's epoch, which a restore changes and a return to a copy keeps.

## Fix

A link names the era in which the log last recorded a loss of history, and is checked against a fresh frontier. The position of that record would not do,
since two returns to one copy can record it at the same place.

## Cost

On a cluster that has ever lost history, a link that 0.6.0 sent does not work on this release, or the other way round. The user asks for another.

## Test

`fixed/accounts/spent_link_works_again_on_a_copy.py` in `tests/known_issues`.
