# An archive that was moved under a running cluster could not be restored

Found by the model-run test of rehearsals.

## How it showed

The archive was copied to a new disk, and the nodes restarted in turn. The status was in order, and the restore failed.

## Cause

The copy had the label's id. So stores wrote slices to one folder, and the leader named them in cuts in the other.

## Fix

The leader looks for each slice, each base's listing and the cut before, in its own folder, before it names them. That is one more read for each put.
A copy that was made under writes may also lack older objects. The cluster remembers the time and inode or tag of its label, and writes new bases if they differ.
An archive that release 0.4.0 broke in this way is whole again after its next daily bases, and `verify --archive` tells.

## Test

`no_new_moment_builds_on_a_copy_of_the_archive` in `crates/halyard/tests/operations/archive_faults.rs`, and `moved_archive_cannot_be_restored.py`.
