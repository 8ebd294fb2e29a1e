# A filter that was stored after the backup gets 400, and no reset

Found by the model-run test of the operator's tools.

## How it showed

A device that was older than the backup stored a filter after it. After the restore, each sync with that id got 400.

## Cause

The id is a key into a row that the restore took away.

## Fix

A filter's id is now the filter itself, deflated against a dictionary of what filters usually say. One for lazy loading and thread counts takes 22
characters, against about 125 in plain base64, which matters since every poll carries it. Uploading one writes nothing.

Ids that were given out earlier still name rows. So do those of filters that do not fit in 255 characters, the most that the spec allows an opaque
identifier. If a restore takes such a row away, no server can know what it said, and an answer without it would hold what the filter excludes.

## Test

`known_issues/fixed/restore_refuses_a_later_filter.py`, and `only_a_large_filter_is_unknown_to_a_server_that_has_not_stored_it`.
