# Other servers missed presence, and we dropped theirs

Found by the model-run test of presence.

## How it showed

A server whose user accepted an invite or rejoined was not told who was online. If the stores stalled for 2 s, a change was never sent. What a
server announced before its answer to our `send_join` had arrived was dropped.

## Cause

A record named its room only for a remote user who was new to it. A failed read of a room's servers counted as "none". A stranger was judged once.

## Fix

A record names its room whenever a remote user comes or goes. An announcement stays owed until all its rooms have been read, and a node that takes
a user over makes one. Announcements leave oldest first. A stranger is looked at again every 2 s for two minutes.

## Test

`server_that_accepts_an_invite_is_told_no_presence.py` and `presence_that_comes_with_a_join_is_dropped.py` in
`tests/known_issues/fixed/presence`, and `an_announcement_is_repeated_until_all_its_rooms_have_been_read` in
`crates/sync/presence/src/tests/mod.rs`.
