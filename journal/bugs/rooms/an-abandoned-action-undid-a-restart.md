# An abandoned action undid a restart

Found by the model-run test of clients.

## How it showed

A `send` and a `cancel` lay in a paused worker, and took effect after their user had given up and restarted the events.

## Cause

The actions had no stamp.

## Fix

Each delayed event is a key, whose actions are ordered as other writes are. That leaves one stamp's row for each event that was acted on.

## Test

`no_late_action_undoes_a_restart` in `crates/store/accounts/tests/accounts/delayed.rs`.
