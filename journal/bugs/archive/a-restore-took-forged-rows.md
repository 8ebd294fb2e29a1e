# A restore took rows that anyone could have written

Found by a model-run reading of the manual, which admitted it.

## How it showed

A restore read unencrypted bases and slices, for the sake of release 0.4.0. So whoever could write to the bucket could give the restored cluster rows of their own, such as an admin's password. No forgery was built.

## Cause

An object's own checksum said whether it was encrypted.

## Fix

A restore refuses such rows unless it is given `--trust-unencrypted`. Going by the point's format was not enough, since cuts are not encrypted and a forger would choose it.

## Cost

A restore of a point that holds rows from 0.4.0 needs that flag. Such points expire nine days after an upgrade.

## Test

`the_archive_is_encrypted_and_opens_after_a_change_of_secret`, and 0.4.0's archive in `old_data`.
