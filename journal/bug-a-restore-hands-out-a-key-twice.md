# A restore gave out one-time keys a second time

Found by the model-run test of the operator's tools.

## How it showed

A key was claimed after a backup, and again after its restore. The device has thrown its half away by then, and cannot decrypt.

## Cause

The backup held the key as unclaimed, and nothing that survives a restore says otherwise.

## Fix

A restore takes every one-time key for claimed, as it imports the rows. Each device is told that it has none left, and uploads more. Its
fallback key serves until then. The cost is that a device without one cannot be sent a new session until it has synced.

The fault check's judge used to allow a second claim after a restore, and no longer does. Forcing onto old disks can still repeat a claim,
as one of the writes that it gives up.

## Test

`a_restore_gives_out_no_key_twice_and_has_the_device_upload_new_ones` in `crates/halyard/tests/operations/backups.rs`.
