# A jump to a date went astray

Found by the model-run tests of late history and of users' reports.

## How it showed

After a split, 47 of 120 jumps to exact dates missed. Ten topics amid a bridge's backdated messages misled half of all jumps. Behind 12,000 hidden messages, a member landed 26 events late.

## Cause

The store halved the timeline as if dates rose along it, and the sync node then compared only a few neighbours.

## Fix

[Dates are kept in blocks](../../finding-a-date.md), which a jump reads whole. The sync node takes the closest events in order, until it meets one that the user may see.

## Cost

The first jump in a large room writes its blocks, so it needs a partition that takes writes. Each jump reads ten bytes for every event of the room. Until the finalize the timeline is still halved.

## Test

`the_closest_dates_are_found_in_any_order_through_late_events_and_a_purge` in `crates/store/history/tests/history/dates.rs`, and `fixed/history/jump_misses_a_bridges_history.py`.
