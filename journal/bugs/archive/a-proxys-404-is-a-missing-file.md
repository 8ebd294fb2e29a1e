# A proxy's 404 passed for a missing file

Found by the model-run test of rehearsals.

## How it showed

While the bucket's proxy answered a plain 404, a download said that the file does not exist.

## Cause

Every 404 but `NoSuchBucket` counted as an absent object.

## Fix

Only `NoSuchKey` does, for media and for the archive.

## Test

`proxys_404_is_a_missing_file.py`.
