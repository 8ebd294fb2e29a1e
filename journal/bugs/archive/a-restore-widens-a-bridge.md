# A restore gives a narrowed bridge its users back

Found by the independent test of the last fixes.

## How it showed

A bridge's namespace was narrowed after a backup. After the restore it could act as a dropped user again, and the command did not warn.

## Cause

By reading: a restore takes the later registration only if its token differs.

## Fix

None was tried.

## Test

`keeping/restore_widens_a_narrowed_bridge.py`, which is expected to fail.
