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

A later model-run test got a key twice after forcing onto old disks. If forcing finds a partition short of what the log ordered, the log
now keeps the position at which it went on. A claim then uses up every key from before that position, and gives none of them. The device
hears that it has none left only then. A forced recovery that loses nothing keeps the keys, and leaves that position as it is. A mark in
the epoch's number was tried first. It could not say when the loss was, so every later forcing dropped all keys.

A key is still given twice if the log is empty or as old as the stores, since nothing then shows that they are short. Two old disks of
three, with the third gone, are just as they would be had the third been lost on the day of the copy. Dropping the keys at every forcing
was built and taken back: after the usual one, which loses nothing, each device was told that it had keys, and none could be claimed.
A rule that also zeroes the counts at once would close this, at the price of every key at every forcing. It has not been built.

A key was also given twice when the one disk of `serve` went back to a copy, and that has no fix. The disk is just as after a restart on the day of the
copy, and a restart must keep the keys. The runbook says to back such a copy up and restore it.

## Test

`a_restore_gives_out_no_key_twice_and_has_the_device_upload_new_ones` in `crates/halyard/tests/operations/backups.rs`, and
`forcing_gives_out_no_one_time_key_whose_claim_it_gave_up` and `and_keeps_them_if_it_loses_nothing` in `lost_history/one_time_keys.rs` beside it.
`known_issues/operator/rollback_gives_one_time_key_again.py` and `forcing_gives_key_again.py` beside it show what is left.
