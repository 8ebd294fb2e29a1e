# A retried dehydration gave a key out twice

Found by the model-run test of accounts.

## How it showed

A client repeated the upload of a dehydrated device after another client had replaced that device. The first device came back with
all its one-time keys, and the newer one was deleted with its messages.

## Cause

A retry was recognized only by the device that it had made, which was gone.

## Fix

From format 8 an account keeps digests of its last 32 uploads, which is half a KiB at most. A known upload whose device has ended
gets 200 and changes nothing.

## Test

`a_retry_brings_back_no_device_that_has_ended_since`.
