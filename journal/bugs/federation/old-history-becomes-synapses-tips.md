# Our pages of missing events made Synapse put members out

Found by [random honest use](../../playing-honest-use.md), in seed 256. Seeds 175 and 217 show the same soft failures, and 217 such a page.

## How it showed

Synapse hid the messages of a member who had never left. Its next events cited the room's first join rules as a parent, and that put the member out on every server.

## Cause

Synapse asked for one missing parent. Our walk stopped only at the very events that it had named, so it went round them and filled the page with events from before Synapse's join.
Synapse held some of those as outliers. Its later events cite them, so it must have placed them as tips, and their old state was resolved against a room that had since closed.

## Fix

A page leaves out what lies behind the asker's tips or its join, except the parents of the events that it asks about. It is whole if one of those events lies there itself, or if no tips are named.
It costs a second walk, as deep as the page.

## Test

`missing_events_end_where_the_askers_tips_or_join_have_passed`.
