# A disk from before a restore was never set aside

Found by the model-run test of recovery.

## How it showed

A backup was made, a partition was split, and the backup was restored. A store that was then started on its folder from before the
restore waited for good, and the next restart of another store stopped writes.

## Cause

A node sets its database aside only if each of its other groups keeps a majority without it. Its copy of the child was of a group that the
restored map does not have, and so never had one.

## Fix

A group that the map lacks holds nothing up. Its rows are kept in `set-aside-N/` with the rest.

## Test

The script `replaced_disk_is_never_set_aside.py`.
