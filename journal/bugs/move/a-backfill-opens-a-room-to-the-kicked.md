# A backfill between two passes let a kicked user read on

Found by the model-run test of rehearsals and federated moves.

## How it showed

Synapse purged a room's history, a pass copied the room, and Synapse fetched that history again. After the move a kicked user read a later message,
and the room ended with old state.

## Cause

A purge turns state into outliers, which keep their positive numbers when they are backfilled. The next pass took them for new events, so her old join
came after her kick.

## Fix

Such an event is sent with the number under which it got its place. One difference from a single pass remains: a stay that lies wholly in such history
is not recorded, so that former member reads none of it. Copying the room anew would mend that, and was not tried.

## Test

`backfill_between_passes_opens_a_room_to_the_kicked.py`, under `tests/known_issues`. `tests/clients/test_move_series.py` compares a series of passes
with a single one.
