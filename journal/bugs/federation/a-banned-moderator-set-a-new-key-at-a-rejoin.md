# A banned moderator set a new key at a rejoin

Found by the model-run test of forks. The host's state admitted his ban, and had a retention policy of his that cited his earlier join. On a server with `[retention]`, the next round purged the room's
history. 0.6.0 has this too.

## Cause

Only changes that replaced a known value were checked for rights that had ended. We knew of that gap, and had thought it harmless.

## Fix

Every new setting is checked, and an unfounded one is left out. New members are not, since a host may add those anyway. It costs one auth check for each key that is new to us.

## Test

`a_banned_moderator_sets_no_new_key_through_a_rejoin`.
