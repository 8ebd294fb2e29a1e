# A bridge showed a private room's name in the directory

Found by the model-run test of clients.

## How it showed

A bridge listed a private room that it was never in. Every user could then read its name and topic with `include_all_networks`.

## Cause

Listing asked only that the caller was a bridge, and the directory described whatever was listed.

## Fix

A network's list shows a room only while anybody could read it, join it or knock. That is judged on reading, so it holds for what is stored already, and for a room that closes later.

## Cost

A request that includes networks summarises each of their rooms. That was not measured.

## Test

`a_network_lists_a_room_through_an_upgrade_and_only_while_it_is_open` in `crates/halyard/tests/scenarios/bridges/privacy.rs`, and the finder's script.
