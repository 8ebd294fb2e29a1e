# A pusher that got 429 was set

Found by the model-run test of overload.

## How it showed

Under overload `/pushers/set` got 429, which promises no effect, and the pusher existed.

## Cause

Taking the key from its last owner is a second write, whose refusal was passed on.

## Fix

That is now 503, and the client's retry does both. No job finishes it for a client that gives up.

## Test

`crates/halyard/tests/refusals.rs` has the partition refuse each write of the request in turn.
