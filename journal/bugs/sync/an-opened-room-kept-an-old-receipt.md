# An opened room kept an old receipt

Found by the model-run test of reading.

## How it showed

A connection wanted receipts only for the open room. One that moved while only a list held the room did not come when it was opened again.

## Cause

The list's base counted as the position up to which the client had the receipts, although that list brought none.

## Fix

Only claims that bring receipts count. Without one, the room brings those that have changed since the connection began.

## Cost

Such a room brings more receipts each time that it is opened.

## Test

`a_room_that_a_list_held_without_receipts_is_opened_with_those_that_moved` in `crates/sync/worker/tests/sync/sliding.rs`.
