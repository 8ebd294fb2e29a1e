# A delayed leave overtook an invite

Found by the model-run test of the second fixes to delayed events.

## How it showed

A room's stores were down for 10 s. Ann's later leave passed her invite, which then failed: 4 and 5 of 8 invites in two runs.

## Cause

An invite [stood aside after 5 s](a-delayed-invite-held-up-later-events.md), whatever held it up.

## Fix

No time counts. The worker sets an invite aside only when the invitee's partition fails and the room's answers. Even then no membership or power levels pass it,
since those could make it fail. Before format 6 an invite is never set aside.

## Test

`delayed_leave_overtakes_an_invite.py`, with `delayed_invite_holds_up_later_events.py` for the other side.
