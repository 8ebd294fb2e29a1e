# After a repeated join, older messages were synced as news

Found by the model-run test among real peers.

## How it showed

The answer to Bob's join was lost, others talked, and he joined again. Their servers had him as a member and sent us those messages.
They were synced after his join, counted as unread, and were listed after their own replies.

## Cause

We dated our stay from the first join in his line of member events, which only the host had taken.

## Fix

A stay begins no earlier than the join by which we entered the room. It costs one more read for a request that may hold a replay.
Messages that are already listed stay where they are, since clients have synced them there.

## Test

`what_precedes_a_repeated_join_is_no_news` in `crates/store/rooms/tests/rooms/rejoins.rs`.
