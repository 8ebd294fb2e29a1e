# Invites stopped a bridge, and a user's sync

Found by the model-run test of limits.

## How it showed
One invite from any server, with 20 stripped events of 64,000 bytes, made a transaction of 1.28 MB, which a bridge refused for good. With 430 of them, every sync of the invitee got 413.
A local user did the same with 2,200 rooms whose create event, name, avatar and aliases were large.

## Cause
A preview was bounded only by 20 events of 64 KiB. A streamed sync deferred neither previews, nor any state that it read by its key, which is all that it reads for an invite, a knock or a ban.

## Fix
A preview has at most 8 KiB, and loses its longest entries first. The graph cuts it as it arrives, by an invite, a knock or a move. Those that are stored already are cut whenever the event is read.
A streamed sync defers every long content that it shows of a room which the user is not in, so nothing of a local room's preview is lost.

## Cost
An invite from another server lacks a topic of more than some 6 KiB. The number of a user's invites still has no bound, so some 60,000 with full previews would fill the largest answer.

## Test
`fixed/bridges/one_invite_swells_a_transaction.py`, `a_sync_has_every_invite_and_ban_however_long_their_contents_are` and `a_long_preview_that_an_earlier_release_stored_is_read_short`.
