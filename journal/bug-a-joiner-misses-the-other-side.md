# A server that joined during a split never got the other side

Found by the model-run test of federation.

## How it showed

Bob joined through one side of a split. On the other, Carol banned Eve and let Dave in. After the healing Bob's server got
none of it until somebody there spoke again, so he encrypted for Eve and not for Dave.

## Cause

An event goes to the servers that are in the room when it is committed. Only the host of a join made up for that, and only
with the tips that it had at the time.

## Fix

Every server that sees a commit bring a server into the room sends it the tips whose state lacks it, up to 20. It fetches the
rest.

Two cases still wait until somebody who has both sides speaks. One is an other side that only other software wrote, and that
reaches us after the join. The other is a side that is less deep than the join, whose state the joiner takes for [the
past](../docs/rooms.md#the-past). A dummy event would settle both, but it needs a local user as its author, clears that
user's unread counts, and shows in everyone's timeline. It was not tried.

## Test

`a_server_whose_join_we_hear_of_late_gets_what_was_said_meanwhile` in `crates/halyard/tests/unaware.rs`.
