# A new archive without full copies hid the old one's logouts

Found by the model-run test of the operator's tools.

## How it showed

The archive was moved to a bucket that refused full copies. A restore from the old one, with `--accept-lost-logouts`, then undid a logout that the old one had. Release 0.6.0 did not.

## Cause

Of two archives with the same history, only the one that had gone further was heard.

## Fix

[One rule](../../what-a-witness-knows.md) picks each partition's witness from both.

## Cost

None.

## Test

`moved_archive_without_copies_undoes_logouts.py --apart`.
