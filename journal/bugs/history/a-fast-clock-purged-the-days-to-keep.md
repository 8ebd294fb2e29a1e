# A fast clock purged the days to keep

Found by the model-run test of the fixes to clocks.

## How it showed

With the clock a year ahead, `purge-history --keep-days 30` deleted a message of the same day.

## Cause

The command subtracted the days from its own clock.

## Fix

It asks the room's partition for the time by its count, on the slowest clock of those days. If its own is three hours ahead or more, it goes by the count, and says so.
The cost is that a long outage also keeps that much more. Before the count begins, it [keeps everything](a-fast-clock-purges-in-the-first-hour.md).

## Test

`fast_clock_purges_the_days_to_keep.py`.
