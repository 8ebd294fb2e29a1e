# A banned user read a message that was written after his ban

Found by the model-run test of late history.

## How it showed

Bob joined, did not scroll back, and was banned. A server that had been offline since before his join then wrote a message, and the room merged it. Once another of our users had
joined, Bob got that message from `/messages`, `/event` and `/search`. The visibility was `shared`, and no server lied.

## Cause

The message was filed before the hole that Bob's join had left, and shared history is open to whoever joined later than its place. The guard against that went by the member events
in the message's own state, and its branch had none of Bob's.

## Fix

[A hole draws no event that is dated after a later departure](../../place-decides-nothing-else.md) of one of our users. Cost: one more scan of the deltas since that gap, in a commit
that files an event earlier than its known descendants. What 0.6.0 has filed so stays where it is, since a listed event never moves.

## Test

`a_former_member_reads_all_that_led_to_her_leave_and_no_later_event_of_an_old_branch` in `crates/store/rooms/tests/rooms/random_gaps.rs`.
