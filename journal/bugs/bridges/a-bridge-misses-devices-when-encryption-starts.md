# A bridge missed devices from before a room was encrypted

Found by the model-run test of clients.

## How it showed

A member added a device and then switched encryption on. A sync listed her as changed, and the bridge's transactions did not.

## Cause

A plain room notes no change of keys, and the commit that encrypts it listed nobody.

## Fix

That commit lists every member, as [a bridge's join](a-returning-bridge-misses-new-devices.md) does.

## Test

The finder's script, on real processes.
