# Sliding lists were miscounted, misordered and late

Found by the model-run test of clients.

## How it showed

- After an invite from another server was answered, a list that filters by type or encryption had a wrong `count`, and kept it.
- A newly joined room with `joined` history dropped below older rooms when it was opened.
- A request that widened any range but its last waited for its timeout.

## Cause

- A count was kept by judging each changed room as of the last `pos`, but an invite's preview is erased when it ends.
- The search for `bump_stamp` ends at a hidden message from before the user came. A long timeline had left that message out, and reached the room's creation.
- A request's shape had only the start of each range, and the last end.

## Fix

Such a list is counted again when a room changes to which the user was invited or had knocked. A timeline answers for `bump_stamp` only as far back as the user's arrival, and the search does the rest.
The shape has every edge.

## Cost

One count of the list for each such change. A room whose last message is from before the user came takes one more read of its timeline when it is sent whole.

## Test

`answered_remote_invite_miscounts_a_list.py` and `opening_a_room_moves_it_down_the_list.py` in `tests/known_issues/fixed/sync`, and `a_request_that_moves_any_end_of_a_range_is_another`.
