# A delayed invite held up later events

Found by the model-run test of the fixes to delayed events and removal.

## How it showed

An invitee's partition was down. The inviter's delayed leave from a call was not sent, although her account and the room were healthy.

## Cause

As read from the code: the invitee's settings are read after the claim, and everything behind a claimed event waited.

## Fix

An invite stands aside 5 s after its claim, together with later events for that member. It is still sent when it can be. The cost is that an
invite which is slow for any other reason loses its place too. The claim's time is a new table in format 6. Until then the 5 s count from
when it fell due.

## Test

`delayed_invite_holds_up_later_events.py`.
