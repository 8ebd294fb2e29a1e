# A restore left a dehydrated device without a key, or brought back an old one

Found by the model-run tests of the operator's tools and of everyday use.

## How it showed

After a restore, a dehydrated device that was newer than the restored point was listed, but a claim got no key for it. So its user could not decrypt what
was sent while they had no other device.

Where two histories disagreed, a device that had been replaced came back beside its successor, and could be served in its place. One that the release
before had logged out came back for good, and could not be deleted.

## Cause

A restore copied a newer device without its keys, which an ordinary device's client uploads again. It closed a disputed device by expiring its token, and a
dehydrated one has none. And the row that marks a device as dehydrated was trusted without the device.

## Fix

The fallback key is copied with the device. A disputed dehydrated device is deleted. A row counts only while its device exists, and if 0.6.0 has left two, the
newer is served until the next upload deletes both.

We thought of keeping the newer of two disputed devices. But a history that never had a device cannot show whether a logout of all devices was meant to end
it, so deleting is the only side that is always safe. Clients make a new one when they next start.

## Cost

A disputed device's messages go with it. A device that 0.6.0 restored without a key stays so until its client replaces it.

## Test

The random test of restores now makes, replaces and deletes dehydrated devices. After each restore every user has one at most, and a claim gives a key for it.
