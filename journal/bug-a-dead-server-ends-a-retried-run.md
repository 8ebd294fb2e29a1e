# Passed-over messages never come if a dead server's event follows them

Found by the model-run test of the fixes to federation.

## How it showed

Bob scrolled back while Cy's key could not be had. The event after Cy's five messages was of a server that is gone. When Cy's key was back, they never came.

## Cause

From reading: since [the fix for passed-over history](bug-passed-over-history-never-came.md), a retry does not go behind events that still lack a key
(`federation/api/src/backfill.rs`).

## What is left

No fix has been tried. That change stays, since it ended three commoner losses.

## Test

`known_issues/federation/dead_server_ends_a_retried_run.py` shows it.
