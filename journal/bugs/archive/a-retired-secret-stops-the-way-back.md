# A retired secret keeps 0.4.0 from starting

Found by the model-run test of the fixes to the archive.

## How it showed

The secret was changed after the finalize. On a restored backup from before, 0.4.0 then ended with an error about `cluster.key`.

## Cause

It does not know the `retired` line.

## Fix

None. The known issues give the step.

## Test

None.
