# Synapse gave out the keys of a device that had logged out

Found by the model-run test of clients.

## How it showed

The sending node stalled with the news of a new device under way. Another node took over, and delivered that and the device's logout.
The old request then landed, and Synapse had the device again.

## Cause

An update named the one before it in `prev_id`. Synapse applies one whose predecessor it has seen, however old it is.

## Fix

No update has a `prev_id`, so a server that caches the user's devices fetches the whole list, and any order gives the same result. That
costs one request for each change and each such server.

## Test

`each_change_of_keys_is_announced_once_in_an_unbroken_stream` in `crates/store/accounts/tests/accounts/keys.rs`.
