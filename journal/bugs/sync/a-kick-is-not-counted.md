# `/v4/sync` does not count kicks and bans

Found by reading the proposal, which keeps those rooms in every list.

## How it shows

Such a room is sent once a range reaches back to it. But it takes no place in the range, and `count` is lower than the number of rooms that come.

## Cause

A worker holds each membership, and neither who ended it nor whether the room is forgotten.

## Fix

None. These were weighed against the code, and none was built.

| Option | Why not |
|---|---|
| Read the member event of each room that was left, at each count | A room whose partition is down would stop its former members' lists |
| Have each load bring the sender, and count from memory | It costs every user's load a read for each room ever left. The rooms would still take no place, since forgetting has no past from which to redraw a window |

## Test

`a_kick_is_sent_and_not_counted`, which asserts the fault.
