# The finalize missed an address after a restore

Found by the model-run test of the fixes to access.

## How it showed

On 0.6.0 an address outlived a new password, and an earlier backup was restored. `finalize` did not name the address.

## Cause

A restore brings the later password without the stamp that says when it was set.

## Fix

On a cluster that has been restored or forced, any change of the account's row counts as a new password.

## Cost

On such a cluster, `finalize` also names the addresses of those who have since changed only their profile.

## Test

`upgraded/address_that_outlived_a_restore_is_named.py`.
