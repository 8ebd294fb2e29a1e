# Devices were missed while a Synapse took us to be out of the room

Found by the model-run test among real peers.

## How it showed

A moderator on a Synapse kicked our only member during a split, and the merge undid that. Or our user joined through a third server
that could not reach the Synapse. In both cases our clients never learned of the devices that its users had added or logged out
meanwhile. If Synapse wrote something in the second case, we made up for only 100 of its users.

## Cause

We made up only for remote users who were removed in vain, and for a server that wrote on a side without our join.

## Fix

After we enter an encrypted room, and after any removal or closing in vain, [each server concerned is
asked](../../asking-whether-a-server-knows-of-us.md) until it knows better. Then our clients are told to fetch its users' devices.

The cost: a join to an encrypted room makes a request to each server but the host, and has clients fetch those servers' users twice.

## Test

`crates/halyard/tests/federation/untold.rs` and `crates/store/rooms/tests/rooms/untold.rs`.
