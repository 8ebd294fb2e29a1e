# A leader whose disk read slowly kept the lead

Found by the model-run test of storage.

## How it showed

With 300 ms for each read, messages to cold rooms took about a second, beside two healthy replicas. With 800 ms the leader did hand over, but the lead kept returning.

## Cause

A read counted against the disk only after a second, and commands that wait on other threads add no delay. A follower reads nothing, so it looked well again at once.

## Fix

Ten times a second, the node notes the longest read that a write is waiting for, if that has taken 50 ms and its thread sleeps. The median of the last five is the disk's part of its reading. A hang still counts at once.
The lead stays away by the node's [limit](../../loops-that-come-to-rest.md): each time that it returns and has to leave, for twice as long.

## Cost

A disk that stays slow is tried again after 20 s at first, and every 160 s in the end. That slows cold writes for a second or two.

## Test

`tests/known_issues/fixed/healing/leader_with_slow_reads_keeps_the_lead.py`.
`a_read_that_waits_counts_once_it_is_late_and_one_that_computes_after_five_seconds` in `crates/base/replica/src/disk/stalls.rs`, and the tests of `window.rs` and `limit.rs` in `crates/base/health/src`.
