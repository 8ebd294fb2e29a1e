# A Synapse user's new device was never announced after a merge undid their kick

Found by the model-run test of several servers.

## How it showed

Sam kicked Bob on Synapse while Alice demoted Sam here. Bob added a device, and the merge undid the kick. Alice was never told of that device.

## Cause

Synapse tells only the servers that share a room with a user at that moment. Here the kick had soft-failed, so no delta said that Bob was back.

## Fix

In an encrypted room, a member is put into `device_lists.changed` when a removal of theirs arrives without effect, when it is merged away, and when their
server next writes, since a device may come in between. At first only a merge by their own server counted, and the model-run test of the fix had a third server merge. It takes a new job, so it holds from `finalize` on.

## Test

`tests/known_issues/fixed/federation/synapse_users_device_is_missed_after_an_undone_kick.py` and `device_is_missed_when_a_third_server_merges.py`.
