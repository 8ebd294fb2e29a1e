# A restore claimed logouts that it lacked

Found by the model-run test of the operator's tools.

## How it showed

After a move whose new full copies failed, a restore said that it knew the logouts up to the last cut, and undid one from 20 s before that.

## Cause

A history with any whole cut had no gap, and the printed time was that of its last cut.

## Fix

[One rule](../../what-a-witness-knows.md) measures the gap from the witness, and prints that time.

## Cost

Such a restore needs `--accept-lost-logouts`.

## Test

`moved_archive_without_copies_undoes_logouts.py`.
