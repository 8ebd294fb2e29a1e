# A merge that undid a kick brought the user back under an old profile

Found by the model-run test of clients.

## How it showed

Ann was kicked on one side of a split, and changed her name. The merge undid the kick, and she stayed joined under the name that she had removed.

## Cause

A new profile skips the rooms that its user is out of. A join that resolution brings back was checked only for a deactivation.

## Fix

From format 6 on, such a join leaves a job. It sends the profile if that differs, and was changed while the user was out. So a name that was set for that room stays otherwise.
A change that had not yet reached the room when the kick came is still missed.

## Test

`an_undone_kick_brings_a_new_profile_and_keeps_a_name_for_the_room`.
The change that is still on its way is shown by `tests/known_issues/delivery/undone_kick_misses_a_profile_on_its_way.py`, which is expected to fail.
