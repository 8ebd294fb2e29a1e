# A bridge got 403 for the members of its user's room

Found by the model-run test of connectors.

## How it showed

`/joined_members` refused the bot, although another user of the bridge was joined.

## Cause

The endpoint asked only about the user who called.

## Fix

It answers as any joined user of the bridge, which `Bridges::member_for` finds.

## Test

`a_bridge_reads_the_joined_members_wherever_one_of_its_users_is` in `crates/halyard/tests/scenarios/bridges/privacy.rs`, and the finder's script.
