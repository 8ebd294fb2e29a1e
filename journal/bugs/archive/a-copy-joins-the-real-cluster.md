# A copy of three nodes joined the real cluster

Found by a model-run test of rehearsals.

## How it showed

Copies of three folders started at other addresses beside the server. When a real node restarted, its copy took its place, and a test message reached the real room.

## Cause

The copied map has the server's addresses, and a node tries those first. The real log took the caller for a node that had moved.

## Fix

A log node on a copy whose plan shares no address with its map opens no connection to the map's addresses. It keeps them in the file `standing` until
the cluster is the server. Other nodes cannot know those addresses for foreign. So if there are any such nodes, a copy's log node refuses its first
start while the original's log answers. That look takes up to 3 s.

Snapshots of several nodes still pass for nodes that have moved. `docs/rehearsals.md` lists that and the other cases that remain.

## Test

`tests/known_issues/fixed/recovery/copy_of_three_joins_the_real_cluster.py`, and `a_copy_of_three_nodes_stays_apart_from_the_running_original` and
`a_copy_with_nodes_outside_the_log_starts_only_once_the_original_is_gone` in `crates/halyard/tests/operations/twins.rs`.
