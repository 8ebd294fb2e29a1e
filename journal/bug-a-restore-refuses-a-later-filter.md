# A filter that was stored after the backup gets 400, and no reset

Found by the model-run test of the operator's tools. It is open.

## How it showed

A device that was older than the backup stored a filter after it. After the restore, each sync with that id got 400.

## Cause

The id is a key into a row that the restore took away.

## Why it is still open

Nothing was built. The restored server cannot know what the filter said, and an answer without it would hold what the filter excludes, which Private
forbids. An id could carry a small filter whole, but not every filter, and not one that has been given out already.

## Test

`known_issues/operator/restore_refuses_a_later_filter.py`, which is expected to fail.
