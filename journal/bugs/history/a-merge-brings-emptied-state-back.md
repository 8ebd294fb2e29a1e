# A merge made state current that a purge had emptied

Found by the model-run test of [the fix that empties it](a-purged-room-kept-its-state.md), whose regression it was.

## How it showed

A room was purged, unblocked and joined again. A merge then brought back an earlier topic. Other servers had its text, and ours had none.

## Cause

Only a join gave emptied state its text back, and only what its host had as current or as an auth event.

## Fix

A commit that makes such a value current while we have a member starts an errand. So does any return to a room that was once purged, since a merge can bring our user back without a join.
The errand asks up to three servers for the events, and then for their state, which history visibility does not prune. The room takes a copy only for a value that is current.

Until the copy comes, which is at once if a server answers, clients have the empty value. They are then sent the key again. The cost is a read of the whole state at each such return.

## Test

`tests/known_issues/fixed/history/merge_brings_emptied_state_back.py`, also with `--hidden`.
