# A token that a rollback had cut off was accepted after 1,024 further reigns

Found by a model-run review of recovery.

## How it showed

By reasoning, and in the test below: its device would skip every message below the token's position.

## Cause

The log keeps its last 1,024 reigns, and took any position before them on trust.

## Fix

A sync token from a forgotten reign is reset. The cost is that an honest device is reset too, if it stays away while the log changes
its leader 1,024 times. A pagination token is still taken, since clients keep those for good and it skips nothing that is to come.

## Test

`a_token_that_a_rollback_cut_off_is_reset_however_many_reigns_follow` in `crates/sync/worker/src/answer/attempt.rs`.
