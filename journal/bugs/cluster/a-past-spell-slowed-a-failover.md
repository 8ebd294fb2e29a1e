# A starved spell that was over slowed a failover

Found by reading, when [patience began to adapt](../../patience-that-adapts.md).

## Cause

A follower's patience grew with the lateness of its timers in the last 3 s. So a leader that died up to 3 s after a spell was awaited for up to 2.8 s, by a follower that had long been punctual again.

## Fix

Starvation now counts for at most ten times that of the last second. A spell that goes on, even in fits, counts as before, and one that has ended is forgotten after 1 s.
A shorter memory would have let a busy machine's next stall begin an election.

Patience that a group has learnt from slow elections still takes up to 3 s of quick answers to shrink. Without that, elections on starved machines undo each other.

## Test

`only_late_timers_are_starvation_and_it_is_soon_forgotten` in `crates/base/replica/src/pace/pulse.rs`.
