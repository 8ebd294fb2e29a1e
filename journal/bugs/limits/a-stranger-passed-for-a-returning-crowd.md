# A stranger passed for a crowd of returning devices

Found by the model-run test of standbys.

## How it showed
In a sync node's first minute, syncs with made-up access tokens delayed everybody's messages by up to 7.5 s.

## Cause
Any sync with a `since` counted as a returning device, and a `since` in Synapse's form is not signed.

## Fix
Only a `since` that this cluster has signed counts. The access token cannot be checked first, because that needs the very load for which the crowd waits.
Devices that come over from Synapse no longer hold messages back. A model-run test then made a crowd of one old token, so a device now counts once.
Someone who has logged in 256 times can still gather one.

## Test
`only_a_crowd_with_our_own_sync_tokens_holds_writes_back_after_a_start`.
