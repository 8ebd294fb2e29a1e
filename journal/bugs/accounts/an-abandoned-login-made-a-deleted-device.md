# An abandoned login made its device after that was deleted

Found by the model-run test of recorded requests.

## How it showed

A login that named a new device stalled, and its client hung up. The device was then deleted, or all were logged out, with 200. The login landed
afterwards, and the device existed. Nobody held its token.

## Cause

A deletion left a stamp only on the devices that it found.

## Fix

A logout of all devices, and a deletion that names a device which does not exist, leave one stamp for the account, and every login must come after that.

## Cost

A login that races such a deletion is handled again, and so checks its password twice.

## Test

`a_late_login_does_not_make_a_device_that_has_been_deleted` in the tests of `store/accounts`.
