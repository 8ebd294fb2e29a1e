# An archive that no store reached seemed complete

Found by the model-run test of the operator's tools.

## How it showed

The bucket took the log node's key and refused the store's. A restore and a takeover then both undid a logout unasked.

## Cause

A cut was written only when some store had made progress, so nothing in the archive named the missing commits.

## Fix

The log [writes a partial cut](../../what-a-witness-knows.md) that names them.

## Cost

One put every 10 s while that lasts and the cluster is written to. An archive of release 0.6.0 has no such cuts.

## Test

`archive_without_stores_seems_complete.py`.
