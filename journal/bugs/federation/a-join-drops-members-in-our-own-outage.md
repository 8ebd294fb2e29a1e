# A join while one of our own partitions was down got 200 and lost part of the room's state

Found by the model-run test of recorded requests.

## How it showed

The partition that archives a third server's keys had no majority. A join through another server succeeded without that
server's members and without the encryption event.

## Cause

A failure of our own archive of keys was reported like a server that is out of reach, and a join does not wait for those.

## Fix

The two are told apart, and a join gets 503 when our own store fails. So joining a room through another server needs the
partitions that hold its signers' keys, unless the node has those keys in memory.

## Test

`a_join_does_without_no_key_that_only_our_own_store_failed_to_give` in `crates/api/federation/src/join_state.rs`.
