# A server that was down at one hour each day never asked for some rooms' missed events

Known from the [design](../../asking-for-missed-events.md), and not seen in use.

## Cause

An old errand is awake for one hour in each period, and that was always the same hour.

## Fix

The hour moves on by one in each period.

## Test

`an_old_errand_is_awake_for_another_hour_in_each_period_for_ever`.
