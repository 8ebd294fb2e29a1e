# The log's repair hung on a full spare

Found by the model-run test of recovery.

## How it showed

A member of the log died and was drained. Its replica was given to a spare whose disk was full, and stayed there, although another spare had room.

## Cause

Placement avoids full nodes, but only the store role reported a full disk.

## Fix

Every node with a disk reports its room, whatever its roles.

## Test

The script `log_moves_to_a_full_spare.py`.
