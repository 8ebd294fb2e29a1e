# A bridge that rejoined was never told of new devices

Found by the model-run test of connectors.

## How it showed

A member added a device while the bridge was out of the room. After rejoining, it was told only of its own user, and would encrypt for the old devices.

## Cause

Only users whose own membership changed were listed.

## Fix

When a bridge's first user joins an encrypted room, every member is listed as changed, as in a sync. After a change of its registration, and once after the
finalize, its courier *briefs* it: it is told of the members of all its encrypted rooms, which makes up for what it has missed.

## Cost

One item in the queue for each member. A briefing goes through all rooms and accounts in the background, and its calls are new in format 6.

## Test

`a_bridge_that_begins_to_ask_for_keys_is_told_of_its_members_and_counts` in `crates/halyard/tests/scenarios/bridges/encryption.rs`, and the finder's script.
