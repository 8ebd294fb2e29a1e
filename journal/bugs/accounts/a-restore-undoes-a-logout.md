# A restore undoes later logouts and password changes

Found by the model-run test of the operator's tools.

## How it showed

A token that was logged out after a backup works again after its restore.

## Cause

A restore is given only the backup and the secrets. The logout is on the disks that it replaces.

## Fix

Where there is an archive, it has the logout. The restore now also reads the archive's latest rows, and [amends its own](../../amending-a-restore.md) before any node starts.
That costs a second download.

## What is left

Without an archive, no fix exists that keeps the rest. Two clusters that differ only in a logout after the backup give a restore the same input, so it must
treat both tokens alike. It could end every session, as it [drops every one-time key](a-restore-hands-out-a-key-twice.md). But a client
that is logged out may delete its encryption keys, which would cost every user messages to protect a few. And the old password would still log
in, unless every account were locked too. Where the replaced disks still open, starting on them undoes nothing, and no restore is needed.

## Test

`crates/halyard/tests/operations/archive/amending.rs`. `tests/known_issues/operator/restore_undoes_logout.py` has no archive, and is expected to fail.
