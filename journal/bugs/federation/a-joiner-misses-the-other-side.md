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

It does the same when such tips come later and change its state, which covers a side that only other software wrote.

The joiner took a side that was less deep than its join for [the past](../../../docs/history.md#the-past). An event is now news if it, or
the state that is claimed for it, has a key that current state lacks, a later value, or a membership that the current one does not
follow from. No ancestor of the join has, unless resolution has dropped a value. A member could already make an old state a tip
with an event of its own, so no server gains a power.

Where no Halyard sees both sides, nothing tells us to ask, and the protocol has no request for a server's tips. But a template from `make_leave` names
them. So an errand asks the host a minute after the join, and then after half the time that has passed, which makes about 23 requests in seven days. It hands the
tips that we lack to the code that takes transactions, so the host can do nothing that it could not do by sending them.

## What is left

A split has no bound, and nothing marks its end. So the other side comes late, by a minute or by half the split's length, and not at all if that is over
seven days or the joiner has left. `the_other_side_of_a_split_comes_one_to_ten_minutes_late` asserts that.

## Test

`a_server_whose_join_we_hear_of_late_gets_what_was_said_meanwhile`,
`a_server_gets_a_change_of_state_from_a_side_that_did_not_know_of_it` and
`a_side_that_is_shorter_than_the_one_we_joined_through_counts` in `crates/halyard/tests/unaware.rs`.
`the_other_side_of_a_split_in_which_we_joined_is_fetched` in `crates/halyard/tests/federation/following.rs`.
