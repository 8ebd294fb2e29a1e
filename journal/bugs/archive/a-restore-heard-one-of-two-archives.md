# A restore heard only one of two archives

Found by the model-run test of the fixes to restores.

## How it showed

A restore from a copy brought back a logged-out token or a banned member that the copy itself knew better. In one case the
configured archive was older than the copy. In the other it had been lost, and begun anew by an earlier restore. No release had this
fault.

## Cause

[The fix for a restore that overlooked the archive](a-restore-overlooked-the-archive.md) heard the configured archive in place of
the copy, whenever the copy lacked its newest point.

## Fix

The runs of both archives are merged into one list, and a run that both have ends where it has gone further.

## Test

`restore_hears_only_one_of_two_archives.py`, in both forms.
