# A bridge that was added again followed the wrong room

Found by the model-run test of connectors.

## How it showed

An alias moved while its bridge was removed. Added again, the bridge read the old room and missed the new one.

## Cause

With no bridge in the registry, no commit was looked at. Adding one reviewed only aliases whose rooms had never been told.

## Fix

Every commit of an alias is reviewed. Adding a bridge also finds rooms that were told wrongly, as does each courier once after the finalize.

## Test

`an_alias_that_moves_while_there_is_no_bridge_names_only_its_new_room` in `crates/halyard/tests/scenarios/bridges/privacy.rs`, and the finder's script.
