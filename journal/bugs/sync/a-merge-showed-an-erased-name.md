# A merge showed an erased user's name

Found by the model-run test of sync.

## How it showed

A merge undid an erased user's kick. Someone who had joined after the erasure was synced her name.

## Cause

Reads of stored state hid erased users, and a commit's body did not.

## Fix

A body's deltas pass through the same `hide_erased`, when it is published and when it is rebuilt.

## Test

`no_body_has_an_erased_name_as_state` in `crates/store/rooms/tests/rooms/removal.rs`, and `merge_shows_an_erased_users_name.py`.
