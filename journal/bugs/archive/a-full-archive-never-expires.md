# An archive that had filled its disk stayed full

Found by the model-run test of the operator's tools.

## How it showed

With under 1 GiB free, nothing was archived or expired for ten days, and purged text stayed.

## Cause

Expiry needed the claim, whose write the reserve refused. With that mended the test still failed: the disk filled again before the next base was whole,
and no base expires until the next is.

## Fix

The claim needs no room, and expiry needs only the right to it. New bases, and the entries up to them, may use a quarter of the reserve.
A disk that cannot hold two bases still stops the archive, as the status says. The only other way is to delete the last moment that can be restored.

## Test

`full_archive_never_expires.py`.
