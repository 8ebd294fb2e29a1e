# A redaction that crossed our rejoin is not fetched, if a message follows it

Found by the model-run test of the fixes to federation. It is fixed in part, and is what [an earlier fix](bug-a-redaction-that-crossed-a-rejoin-was-not-synced.md) left.

## How it showed

On one side of a split, Cy redacts a message and says something else. On the other, our only member rejoins and scrolls back to the start. After the split
`/event` still gives the text, and no sync tells of the redaction or of a gap.

## Cause

Cy's server sends only its tip. That was written before our join, so its parents are left to backfill (`Branch::is_history`). It is filed in a gap that the
device has already paged through, and nothing is fetched until someone pages there anew.

## Fix

Where a walk stops at such an event, one more page of 100 is asked for. If it has a redaction of an event that we hold, that redaction and the messages
after it join the same commit, and the earlier fix then syncs it. Nothing else of the page is kept, so no other history comes as news. The cost is one
request for each fetch that stops there.

## What is left

A redaction is still missed if it lies further back, if state was set after it on its side, or if that request fails or takes over 5 s. State of the past
that comes in a transaction is judged by current state, so it could be hidden for good where backfill would list it.

## Test

`a_redaction_behind_messages_that_crossed_our_rejoin_is_synced` in `crates/halyard/tests/federation/backfill.rs`.
`known_issues/federation/crossed_redaction_behind_state_is_not_synced.py` shows what is left.
