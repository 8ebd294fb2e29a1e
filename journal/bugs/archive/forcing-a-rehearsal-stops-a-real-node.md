# Forcing a rehearsal stopped a real node

Found by a model-run test of rehearsals.

## How it showed

Copies of two of three nodes started at other addresses, and were forced. When the server started, its third node stopped, saying that a partition was recovered without it.

## Cause

Inferred: the copy's map kept the third node's real address, and its leaders replicated to it in their new generation.

## Fix

That of [the copy that joined the real cluster](a-copy-joins-the-real-cluster.md).

## Test

`tests/known_issues/fixed/archive/forcing_a_rehearsal_stops_a_real_node.py`.
