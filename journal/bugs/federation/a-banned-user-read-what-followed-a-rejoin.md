# A banned user read what our user said after a rejoin

Found by the model-run test of forks. No release had it.

## How it showed

While transactions failed, Ann banned Bob and left. Dan rejoined through Bob's server, saw Bob banned, and spoke. Bob could read that on his server.

## Cause

Dan's message cited only the rejoin, so its own state had Bob joined. Other servers pick readers by that.

## Fix

Our event now [cites a former tip](../../tips-from-before-a-rejoin.md#citing-one-after-all) where that is safe. While a former tip stays, each
event of ours costs a search of up to 500 events, and at most one resolution.

## Tests

`lagging_hosts.rs` in `crates/store/rooms/tests/rooms`, and `banned_user_reads_after_a_rejoin.py`.
