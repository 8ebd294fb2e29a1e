# A given-up disk that had had a grant passed for the right one

Found by the model-run test of recovery.

## How it showed

A store was started on its disk from before a restore, or from before the whole cluster went back to copies. If that disk had had grants, it called itself ready
and was never set aside. The next restart of another store stopped all writes.

## Cause

A replica did not compare itself with a peer of an earlier generation, and a majority outvoted no rival of another. But grants raise the generation of a
history that is later given up.

## Fix

A later generation alone no longer decides. A replica compares itself with a peer whose epoch replaced its own, and with one of its own epoch that has a
leader. A majority outvotes a rival of another generation if the log has the majority's, on the usual condition that it lacks nothing acknowledged.

## Tests

The scripts `replaced_disk_is_never_set_aside.py --grants` and `newer_disk_with_a_grant_passes_for_ready.py`.
