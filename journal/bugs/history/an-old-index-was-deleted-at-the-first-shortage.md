# An old search index was deleted at the first shortage of room

Found by the model-run test of weeks of use.

## How it showed

An index that was over four days old was deleted within minutes of room first running short, and searches then got 503.

## Cause

The four days were counted from the index's last scrub, although it had needed none.

## Fix

For an index that held no deleted words they count from the shortage. After a restart that is not known, so they count from the
scrub.

## Test

`an_old_index_outlasts_a_shortage_of_room_for_four_days`.
