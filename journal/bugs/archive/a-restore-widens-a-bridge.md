# A restore gives a narrowed bridge its users back

Found by the independent test of the last fixes.

## How it showed

A bridge's namespace was narrowed after a backup. After the restore it could act as a dropped user again, and the command did not warn.

## Cause

By reading: a restore takes the later registration only if its token differs.

## Fix

It also takes it if its sender or its namespaces differ. A change that a forcing had lost is not taken, since nothing tells a narrower pattern from a wider one.

## Test

`fixed/restore/restore_widens_a_narrowed_bridge.py`, seen to fail before.
