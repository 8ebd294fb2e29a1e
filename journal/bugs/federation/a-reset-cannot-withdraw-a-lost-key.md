# A reset does not withdraw a key that only the lost history had

Found by the model-run test of clients. Open.

## How it showed
A disk was rolled back past a member's first join, a room's first name and its upgrade. The reset had no tombstone for them, so matrix-sdk
kept the name, and showed the room as replaced.

## Cause
Tombstones come from the deltas that remain. The server no longer knows that those keys ever had a value.

## Fix
None is possible for keys at large, for the reason that holds for [a lost room](../recovery/a-sliding-client-kept-a-room-after-lost-history.md):
the token would have to list every key that its device holds. Sending a tombstone for each well-known key that a room lacks was rejected.
It cannot name a member, and it would give every room an empty `m.room.tombstone` and `m.room.encryption`, which a client may take for set.

Nor can the client be made to forget the room instead. Neither sync has a field that says "drop what you hold", and a leave with a new join
is merged like any other state. Only a 401 without `soft_logout` makes a client clear its store, and that destroys its keys for encrypted
history too.

A restore of an earlier moment is the exception, since the archive's latest moment names those keys and rooms. To send their tombstones and leaves has not been tried.

## Test
`tests/known_issues/federation/lost_key_is_never_withdrawn.py`.
