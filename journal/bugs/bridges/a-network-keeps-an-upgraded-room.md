# A bridge's directory kept an upgraded room

Found by a model-run test of bridges.

## How it showed

After an upgrade the network still listed the old room, and not the new one.

## Cause

The upgrade moved only the place in the server's own list.

## Fix

`move_listings` moves both kinds. The query for a room's networks is new in format 6. A room that was upgraded before stays listed until its bridge changes that.

## Test

`a_network_lists_a_room_through_an_upgrade_and_only_while_it_is_open` in `crates/halyard/tests/scenarios/bridges/privacy.rs`, and the finder's script.
