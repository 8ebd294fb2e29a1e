# A merge that undid a kick brought the user back under an old profile

Found by the model-run test of clients.

## How it showed

Ann was kicked on one side of a split, and changed her name. The merge undid the kick, and she stayed joined under the name that she had removed.

## Cause

A new profile skips the rooms that its user is out of. A join that resolution brings back was checked only for a deactivation.

## Fix

Such a join leaves a job. At first that sent the profile only if it was changed while the user was out, which missed a change that had not yet reached the room when the kick came.
Now it [sends any changed profile, and the stamp decides](../../resending-a-profile.md).

## Test

`an_undone_kick_brings_a_new_profile_and_keeps_a_name_for_the_room` and `undone_kick_misses_a_profile_on_its_way.py`.
