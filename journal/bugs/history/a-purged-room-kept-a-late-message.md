# A purged room kept a late message

Found by the model-run test of the admin API.

## How it showed

Another server's message crossed `rooms purge`, and was then served whole to a former member.

## Cause

A purge forgot its goal when it ended.

## Fix

From format 6 a room remembers that all of it was to go, until one of our users enters again. Meanwhile a message that arrives keeps no
content. A room that 0.4.0 purged has no such mark until it is purged again.

## Test

`a_message_that_crossed_its_rooms_purge_keeps_no_content` in `crates/store/rooms/tests/rooms/removal.rs`.
