# A full tray dropped a side branch

Found by the model-run test of clients and connectors.

## How it showed

5,500 events waited for history that their server refused. Once it was given, all messages came back, but not a join on a branch that nothing cited.

## Cause

A full tray dropped its newer half by place, counting on the walk back from later events to find them again.

## Fix

Events that no other in the tray cites stay. If they are most of that half they go too, since the tray must have a bound.

## Cost

The tray is parsed and half of it hashed each time that it fills.

## Test

`full_tray_drops_a_side_branch.py`.
