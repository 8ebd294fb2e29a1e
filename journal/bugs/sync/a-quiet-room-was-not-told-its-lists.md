# A quiet room was not told its lists

Found by the model-run test of Fresh.

## How it showed

On `/v4/sync`, a subscribed room that came into a range never got that list's name. One that left `m.direct` or a space kept it.

## Cause

A change of `lists` alone was no news, and the past of those labels is not kept.

## Fix

A room that enters a range has an entry. After a change of labels, the list's old fingerprint in `pos` is compared with today's labels, one room put in or taken out at a time.
If one room explains it, that room is told. Otherwise every joined room outside the lists is, also those that the connection never had.

## Test

`subscribed_room_never_joins_its_list.py` and `room_stays_in_a_list_that_it_left.py`.
