# A banned user read what was written after a rejoin

Found by the model-run test of the fixes to forks. No release had it.

## How it showed

Bob, one of our users, was banned, and Ann left. She rejoined through a server that had not heard of the ban. The state showed Bob
banned, yet `/event` and `/context` gave him new messages.

## Cause

An event's readers come from its own state, which never has an [upheld](../../tips-from-before-a-rejoin.md) value. We made up for
that only for the history visibility.

## Fix

While values are upheld, a membership that stands from before the rejoin caps the one in a new event's own state. That also covers
an invite or a join that current state leaves out. The cost: events of such a room do not share their lists of readers within a commit.

## Test

`a_removal_that_a_host_leaves_out_still_picks_the_readers` in `crates/store/rooms/tests/rooms/rejoins.rs`.
