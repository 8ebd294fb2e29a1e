# A restore took the configured archive for a stranger's

Found by a model-run random test of restores and moves of the archive.

## How it showed

After two restores and a move of the archive, a restore from the old archive undid the logouts that the new one had, and said nothing.

## Cause

The two histories shared only an ancestor. A cut stores its ancestors beside its frontier, and the search for kin looked into the frontier, where there were none.

## Fix

Reading a cut puts them back into its frontier, so no reader can get one without them.

## Cost

None.

## Test

`configured_archive_is_taken_for_a_strangers.py`.
