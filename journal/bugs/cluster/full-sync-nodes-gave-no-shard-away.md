# Past 100,000 users a sync node gave no shard away

Found by the model-run review of the design, and shown by the model-run test of limits.

## How it showed

With 112,000 users on each of two sync nodes, a third got about 10 of 4,096 shards. A drained node kept 2,047, while the status called it drained and in order.

## Cause

A standby stops copying at 100,000 users, and then marked each shard that lacked one as cold. The dealer waits for a cold place, and this wait had no end.
Warmth was a flag with three writers, and none of them ran when users were dropped for lack of room. The status counted only replicas.

## Fix

A shard is `Cold`, `Warm` or `Full`, and only its own methods change that. Cold now means that waiting would help. A full shard is reported as warm, so it can be swapped and copied from,
and it is filled again once there is room. A shard that loses a listed user to the bound on memory turns full too. A node is drained once it has no replica and owns no shard.

The review proposed a fourth state for a shard that is filling. Nothing would have treated it differently from a cold one.

## Cost

The dealer cannot tell full from warm, so a slow node's shards may go to a standby that loads some of their users from the stores.

## Test

`tests/known_issues/fixed/healing/full_sync_nodes_give_no_shard_away.py`.
`a_standby_without_room_copies_nobody_and_can_still_take_over` in `crates/sync/worker/tests/sync/standbys.rs`. It replaces a test that expected the coldness.
