# A bridge saw typing in a room that it no longer followed

Found by the model-run test of connectors.

## How it showed

After a private room's alias was deleted, the bridge was still told who typed there.

## Cause

The courier remembers which rooms are followed until a record names the room. The commit that takes an alias from a room named nothing.

## Fix

That commit's record names the room.

## Test

The finder's script, on real processes.
