# A filter that was stored after the backup gets 400, and no reset

Found by the model-run test of the operator's tools.

## How it showed

A device that was older than the backup stored a filter after it. After the restore, each sync with that id got 400.

## Cause

The id is a key into a row that the restore took away.

## Fix

A filter's id is now the filter itself, deflated against a dictionary of what filters usually say. One for lazy loading and thread counts takes 22
characters, against about 125 in plain base64, which matters since every poll carries it. Uploading one writes nothing.

Ids were first kept to 255 characters, or about five room ids, in the belief that the spec's grammar for opaque identifiers applies. It does not: the only
rule is that an id does not start with `{`. The real bound is the URL, of which proxies usually pass 8 KiB, so an id may now take half of that.

Larger filters still name rows, as do ids that were given out earlier. A restore [keeps](../../amending-a-restore.md) those that the archive has. If it takes such a row away, no server can know what it said. Answering
without a filter would end the 400s, but a bot would then act on the rooms that it had excluded.

## Test

`tests/known_issues/fixed/restore/restore_refuses_a_later_filter.py`, and `only_a_large_filter_is_unknown_to_a_server_that_has_not_stored_it`.
