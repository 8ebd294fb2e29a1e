# A backfill between two passes let a kicked user read on

Found by the model-run test of rehearsals and federated moves.

## How it showed

Synapse purged a room's history, a pass copied the room, and Synapse fetched that history again. After the move a kicked user read a later message,
and the room ended with old state.

## Cause

A purge turns state into outliers, which keep their positive numbers when they are backfilled. The next pass took them for new events, so her old join
came after her kick.

## Fix

Such an event is sent with the number under which it got its place. A stay that lay wholly in such history was still not recorded, so that former member read none of it.
Stays follow the order of commits, and none can be put in earlier. So a room with other servers and such a purged stay waits for the last pass, which is longer by its events.

## Test

`backfill_between_passes_opens_a_room_to_the_kicked.py` and `move_loses_a_former_members_history.py`, under `tests/known_issues`. `tests/clients/test_move_series.py` compares a series of passes
with a single one.
