# A standby's copy forgot an acknowledgement

Found by the model-run test of standbys.

## How it showed

Both of a shard's nodes restarted while the store was down. A to-device message that had been acknowledged meanwhile was never
deleted, and another node gave it again.

## Cause

An acknowledged message left the node's inbox at once. So the copy's inbox seemed empty, and the device's later tokens were no news
to it.

## Fix

An inbox remembers the newest message that the store holds, until the store says that it has deleted it.

## Test

`a_copy_passes_an_acknowledgement_on_until_the_store_has_deleted_the_message`.
