# A room's quarantine missed files

Found by the model-run test of moderation and that of clients.

## How it showed

Inline pictures, a `thumbnail_file` and an avatar for that room were still served.

## Cause

Three fields were read.

## Fix

Every `mxc://` address in an event's content counts. A member's avatar is the exception, or a quarantine would take every bystander's
picture from all their rooms. It counts if the member is ours, has it now or had it until their last member event, and their profile has
another.

## Test

`what_is_not_listed_is_found_once` in `crates/store/rooms/tests/rooms/removal.rs`, and `room_quarantine_misses_avatars.py`.
