# A retired secret keeps 0.4.0 from starting

Found by the model-run test of the fixes to the archive.

## How it showed

The secret was changed after the finalize. On a restored backup from before, 0.4.0 then ended with an error about `cluster.key`.

## Cause

It does not know the `retired` line.

## Fix

The line begins with `#retired`, which 0.4.0 takes for a comment. If 0.4.0 changes the secret, it drops those lines, so only the safe copy then opens their moments.

## Test

`tests/known_issues/upgraded/retired_secret_stops_the_way_back.py`.
