# Moving nodes in turn stopped the server

Found by a model-run test of the operator's tools. [The fix for copies](a-copy-joins-the-real-cluster.md) caused it.

## How it showed

A plan got three new addresses, and each node in turn was stopped, copied and started. The first never joined, and the second took the majority away.

## Cause

A copied folder whose plan had none of the map's addresses was always taken for a rehearsal's, and shunned its peers.

## Fix

It is taken for a move if its own original is down, most of the log runs without it, and no node of its plan is starting or is a rehearsal's. A folder that
`rolled-back` has marked never is. That let [a rehearsal's first node join the server](a-stopped-nodes-copy-joins.md).

## Test

`tests/known_issues/fixed/moving_nodes_in_turn_stops_the_server.py`.
