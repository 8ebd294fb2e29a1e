# A sliding range began at the first room

Found by reading.

## How it showed

`[[2, 2]]` gave three rooms. By MSC4186 a room matches only if its index is within the range.

## Cause

A `pos` described what a list had been sent by one cutoff of activity, which has no upper end.

## Fix

A list that skips rooms keeps a cutoff for each edge of its ranges, of its last answer only. So a room that returns to such a range comes whole.
A purge can move a room down, into a range that was never sent it. So the rooms above each start are counted, and the range is sent again if one is missing.

Such a list ranks all the user's rooms for each answer, and may have 8 ranges that lie apart. Its fingerprint differs, so a worker of 0.4.0 starts it afresh.

## What is left

In `/v4/sync` a kick or a ban is told, but takes no place in a range or in `count`.

## Test

`range_begins_at_the_first_room.py` and `a_later_range_gets_each_room_as_it_slides_in_and_no_other`.
