# A public room was never listed

Found by the model-run test of overload.

## How it showed

Under overload `createRoom` got 200 for public rooms that were not in the directory.

## Cause

Listing was a second write, whose failure was only logged.

## Fix

From format 6 one commit creates and lists the room. Before that a failed listing gets 503.

## Test

`crates/halyard/tests/refusals.rs` has the partition refuse each write of the request in turn.
