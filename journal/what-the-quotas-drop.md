# What two quotas drop

A model-run reading of the manual listed both as lost data. For the inbox, the ways out were weighed on paper.

## The inbox

Another server can send any amount that a room cannot take yet, and the wait may never end. There are three answers.

| Answer | Price |
|---|---|
| Keep it all | One server fills the disks |
| Refuse with 503 | A transaction is refused whole and sent again unchanged, so that server reaches none of our rooms any more |
| Drop some, after a 200 | Chosen, where the wait may never end |

So no server avoids all three. What is dropped is chosen to matter least. Events go only from before the newest, whose parents are fetched. The oldest receipts go,
of users who are not known to be in the room. A tray goes only where we have no member and no join under way.

`the_newest_events_are_kept_however_many_wait`, `of_a_servers_receipts_that_await_a_join_the_newest_5000_are_kept` and
`a_tray_is_dropped_after_a_week_only_in_a_room_that_we_are_neither_in_nor_entering` assert each drop.

## Pushes after a day of failures

An outage [no longer drops any](bugs/push/a-long-outage-drops-pushes.md).
