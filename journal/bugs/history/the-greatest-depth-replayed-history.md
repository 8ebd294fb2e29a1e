# A room at the greatest depth replayed its history

Found by the model-run test of late history.

## How it showed

One event had raised a room's depth to the maximum, long before our join. A message that crossed that join then brought 299 old messages as news, unread and listed after the join.

## Cause

All later events stay at that depth. Every test of whether an event may precede our join, or a hole, asked for a smaller depth.

## Fix

`Moment::above_ancestors` says that an event at the greatest depth may have any ancestor, and the walk, the past and the holes all ask it. Dates then decide alone. Within a gap such events are ordered by
date, with a slot for each millisecond. They had counted down from their children, which is wrong for one that is filed before its children are known.

Cost: in such a room, an event that is taken for the past makes the background fetch up to 5,000 events, since no depth ends the search.

## Test

The odd seeds of `parents_precede_children_whichever_old_events_lagging_servers_build_on`, and the second room of `an_old_message_is_no_news_when_a_lagging_server_builds_on_it`.

In 2 of 200 further odd seeds, a hole then drew in an event that was dated after it, since every hole there is deep enough. Such a hole now draws only what is dated before its own slot.
