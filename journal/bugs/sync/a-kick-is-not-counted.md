# Kicks and bans were sent and not counted

Found by reading MSC4186, which keeps those rooms in a list until they are forgotten.

## Cause
A worker's list of memberships says `leave`, and not who sent that.

## Fix

| Option | Why not |
|---|---|
| Have each load bring the sender | It costs every user's load a read for each room ever left |
| Keep a flag in the membership row | It needs a migration, and a new form of a released reply in every load, for the sake of one dialect |
| Read each left room's member event at each count | A room whose partition is down would stop its former members' lists. The first version here still did that, once for each load |

The worker reads the member event of each room that the user has left, when a stable list first needs it, and keeps the answer while the user is loaded.
A ban needs no read. Loads and `/sync` read nothing more, but that first request reads all left rooms, where it used to read those that its range reached.

The count waits 250 ms for those reads. After that it goes without kicks and bans, and its `pos` has the next request count again.
The rooms still take no place in a range, since forgetting has no past from which to redraw a window.

A departure, a return or a forget has the lists counted among all rooms, so the count of changed rooms need not know of kicks.

## Test
`a_kick_or_a_ban_is_counted_until_the_room_is_forgotten`, `a_kick_on_a_partition_that_is_down_holds_up_no_list_and_is_counted_later`, and the random histories of `sliding_exact.rs`.
