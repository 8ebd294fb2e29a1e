# A shut room ended a user's notices

Found by the model-run tests of users' reports and of the fixes to access.

## How it showed

Once a user's room of notices had been deleted or purged, each later notice to them got 403. And a first notice that was refused left them in an empty room.

## Cause

The room's id follows from the user's, and its sender had been put out with everyone else. A new room was made with its user in it, before the notice was checked.

## Fix

The ids form a series, and a notice goes to the first room that has not been shut. A new room has only the sender, and its user is brought in once the room has been seen to take the notice.

## Cost

A first notice takes one more read and one more commit. A refused one still leaves the room, which its user does not see and the next notice uses.

## Test

`fixed/moderation/purged_room_ends_a_users_notices.py` and `fixed/effects/refused_first_notice_makes_a_room.py`.
