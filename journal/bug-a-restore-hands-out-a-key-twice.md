# A restore gave out one-time keys a second time

Found by the model-run test of the operator's tools.

## How it showed

A key was claimed after a backup, and again after its restore. The device has thrown its half away by then, and cannot decrypt.

## Cause

The backup held the key as unclaimed, and nothing that survives a restore says otherwise.

## Fix

A restore takes every one-time key for claimed, as it imports the rows. Each device is told that it has none left, and uploads more. Its
fallback key serves until then. The cost is that a device without one cannot be sent a new session until it has synced.

The fault check's judge used to allow a second claim after a restore, and no longer does.

A later model-run test got a key twice after forcing onto old disks. If forcing finds a partition short of what the log ordered, the new
epoch's number now says so. A claim then uses up every key from before that epoch, and gives none of them. The device hears that it has
none left only then. A forced recovery that loses nothing keeps the keys.

It also did so when the one disk of `serve` went back to a copy, and that has no fix. The disk is just as after a restart on the day of the
copy, and a restart must keep the keys. The runbook says to back such a copy up and restore it.

## Test

`a_restore_gives_out_no_key_twice_and_has_the_device_upload_new_ones` in `crates/halyard/tests/operations/backups.rs`, and
`forcing_gives_out_no_one_time_key_whose_claim_it_gave_up` and `and_keeps_them_if_it_loses_nothing` in `lost_history.rs` beside it.
`known_issues/operator/rollback_gives_one_time_key_again.py` shows what is left.
