# Before the finalize, a forgotten grant stopped everyone

Found by a model-run test of the fixes to grants.

## How it showed

In a cluster of format 5, the log and one store went back to copies from before a grant. All nodes ran, no partition got a leader, and there was nothing to force.

## Cause

In that format a petition cannot say that its store has heard all its peers. So the log wanted a proof or original folders, and had neither.

## Fix

An upgraded store asks an unproven log only after hearing its peers. The log now takes its word if every store of the partition runs such a release.

## Test

The script `forgotten_grant_stops_all_before_finalize.py`.
