# A user whom a merge removed was never told

Found by the model-run test of federation.

## How it showed

Bob joined on one side of a split and was banned on the other. After the healing he was out on every server but his own, and
wrote into a room where nobody heard him.

## Cause

The ban's author did not know that Bob's server was in the room, and after the merge it no longer was, so nobody sent it
anything.

## Fix

Every server that sees a commit put a server out of the room sends it the member events that did so, if their own state lacks
that server.

A merge that removes a user with no such event, as when the other side made the room invite-only, is still not told. There is
then no event that the user's server could judge alone, and it may no longer read the branch.

## Test

`a_server_gets_a_ban_from_a_side_that_did_not_know_of_it` in `crates/halyard/tests/unaware.rs`.
