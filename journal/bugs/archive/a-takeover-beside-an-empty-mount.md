# A takeover beside an empty mount point undid logouts

Found by the model-run test of the operator's tools.

## How it showed

`take-over` was rightly refused on a log node, and passed on a sync node where the archive was not mounted. A logged-out token then worked.

## Cause

The command reads the archive where it runs, and took no point for no lag. So it did with a damaged last point, or a file that names no archive.

## Fix

It is refused unless it can read the newest point of the archive that the log nodes name.

## Cost

Beside an archive that is rightly empty, it needs `--exactly`.

## Test

`takeover_without_the_archive_undoes_logouts.py`.
