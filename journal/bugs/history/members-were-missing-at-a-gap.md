# The members at a `prev_batch` were missing after a gap

Found by the model-run test of late history.

## How it showed

`/members?at=` with the `prev_batch` of the sync after a remote join gave 200 with nobody. After a later gap it lacked whoever had joined in that gap.

## Cause

Every point in or just after a gap stood for the commit before that gap. But what changed in a gap comes with the commit after it.

## Fix

The end of a gap stands for the commit after it, and a point within fetched history has the state of the event beside it. Cost: one or two more reads for a request with such a token.

A commit is one step of state, so the answer already has the changes of that commit's own events.

## Test

`the_members_at_a_token_in_a_gap_are_those_of_its_time` in `crates/halyard/tests/federation/backfill/reading.rs`.
