# Our last leave misses a server whose join still waits for its key

Found by the model-run test of the fixes to federation.

## How it showed

Dan joined after Bob, while we could not fetch his server's key. Bob left. Dan's server never heard of it.

## Cause

[The last leave](bug-a-leave-misses-an-unchecked-server.md) goes only to the servers whose members our own join could not check (`store/graph/src/omitted.rs`).

## What is left

No fix has been tried.

## Test

`known_issues/federation/leave_misses_a_later_unchecked_server.py` shows it.
