# A returning room kept an old receipt

Found by the model-run test of clients.

## How it showed

A sliding connection was never told that a receipt had moved, if its room was out of range or left meanwhile and came back whole.

## Cause

A whole room brings the receipts that have changed since the connection had it. Once its window was dropped from `pos`, the last answer stood in for that moment, though the client held the room from earlier.

## Fix

A `pos` ends with the position of the connection's first answer, and a room that no list vouches for brings all that have changed since. Release 0.6.0 passes over those bytes. Without them, or after a reset, all receipts come.

Sending all on every connection that has a `pos` would have needed nothing new, but clients widen their range step by step just after they start.

## Cost

A few bytes in each `pos`. On an old connection, a returning room brings the receipt of each member who has read anything since it began.

## Test

`a_room_that_was_left_returns_with_the_receipts_that_moved_meanwhile` in `crates/sync/worker/tests/sync/sliding.rs`, and `fixed/sync/returning_room_keeps_an_old_receipt.py`.
