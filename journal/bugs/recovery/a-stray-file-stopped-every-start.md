# A stray file among the trees stopped every start

Found by the model-run test of recovery.

## How it showed

With a file in `db/rows/`, or in place of a tree's folder, the node exited at each start, and its error named no path.

## Cause

The start deletes what a crash left there, and took each entry for a folder. "Not a directory" did not count as damage either.

## Fix

A file beside the trees is left alone. A file in place of a tree's folder is damage, so the database is set aside and rebuilt. Every
error in reading a tree's list of files names the path.

## Test

The script `stray_file_stops_every_start.py`, also with `--folder`.
