# A bridge was sent events from after its ban

Found by the model-run test of connectors.

## How it showed

A ban and later events came together after a break in federation. The bridge got them all, while `/event` gave its bot 404.

## Cause

A bridge was owed a whole commit if it followed the room before or after it.

## Fix

Each event is judged by its audience, as for a device. Of the deltas of a commit that removes the bridge, it gets only its own users'. What was queued before the fix is still sent.

## Test

`of_a_commit_that_bans_its_last_user_a_bridge_gets_what_came_before_the_ban` in `crates/halyard/tests/scenarios/bridges/privacy.rs`, and the finder's script.
