# After a forcing, a closed account was back in its room

Found by the model-run test of recorded requests.

## How it showed

A room's partition went back, and its members' accounts did not. An erased account was joined again and a newcomer read its message. A listed keyword did not highlight there.

## Cause

The jobs that carry those to rooms had ended before the loss, and nothing started them again.

## Fix

The pass over all accounts that follows each loss now also queues those jobs. Both do no harm if repeated.

A profile is not carried again, since that could replace a name that was set for one room. It stays lost there, like the room's other writes, until its next change.

## Cost

One more job after a loss for each deactivated account, and for each with watches.

## Test

`tests/known_issues/fixed/recovery/forcing_leaves_a_closed_account_in_its_room.py`.
Profiles [are now carried again too](../../resending-a-profile.md), which `forcing_parts_a_room_from_an_account.py` holds. An erasure stays in a room on purpose.
