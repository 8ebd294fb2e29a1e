# A member whom our join could not check stayed out, if a message had crossed that join

Found by the model-run test of federation.

## How it showed

Our user joined while a third server's key could not be had, and someone spoke just then. When the key came, that server's member
stayed out of our state, so clients encrypted nothing for him.

## Cause

The crossing message's parent waited for the key. The fetch traced what waited back through the whole history before our join, and
the room passed over all of it, since the create event lacks no parent. The state behind those events was then empty. When the
member's join came back it was placed on that state, and the whole command was refused, at every try.

## Fix

The trace stops at our join, as the walk does. An event from before our join is not passed over, unless it continues one that has
been a tip here, and nor is one without parents. Backfill brings that history, and the join's state is not derived from it.

A waiting event that crossed our join has the same parents, so the state before the join stands for those. One that forks from an
earlier event leads back to nothing, and returns as across any gap.

## Test

`an_omitted_member_returns_although_the_history_before_our_join_was_waiting` and the two tests with `that_crossed_our` in `crates/store/rooms/tests/rooms/waiting.rs`, and
`what_waits_is_traced_no_further_back_than_our_join` in `crates/api/federation/src/branch/tests.rs`.
