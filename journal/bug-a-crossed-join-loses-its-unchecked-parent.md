# The event before a crossed join never comes if it waited for its key

Found by the model-run test of the fixes to federation.

## How it showed

Dan spoke, and Bob joined while Dan's key could not be had. Ann's message crossed the join, and Bob scrolled back once. When the key was back, Dan's
message came in none of 12 rooms. Before [the fix for a crossed join](bug-a-crossed-join-loses-an-unchecked-member.md) and that for
[passed-over history](bug-passed-over-history-never-came.md), it was missing in at most one.

## Cause

Not traced. Two gaps lack that parent, and one row notes that it waits for a key (`store/rooms/src/gaps.rs`).

## What is left

No fix has been tried.

## Test

`known_issues/federation/crossed_join_loses_its_unchecked_parent.py` shows it.
