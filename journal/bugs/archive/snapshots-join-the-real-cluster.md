# Snapshots, and a copy that had partly started, could reach the real cluster

Found by a model-run test of rehearsals, and listed as limits after [the fix for copies](a-copy-joins-the-real-cluster.md).

## How it showed

Snapshots of several nodes passed for nodes that had moved, and called the server's log. In a copy, a node that had not started was still listed at the server's address,
which the stores and `halyard admin` then called.

## Cause

Only files' dates of birth told a copy, and a snapshot keeps those. Only log nodes knew which addresses to shun.

## Fix

A log node whose addresses have changed looks at the old ones. If another process answers there under its name, it marks its folder as a copy. Other nodes ask the
log's nodes for the shunned addresses as they join, and `halyard admin` before its first call. A start at a new address waits up to 3 s for each of two looks at silent old ones.

A snapshot whose own original is down still joins. It has the same disk, file and answers as that node would have after a move, which must work.

## Test

`snapshots_of_three_nodes_are_a_rehearsal_beside_the_running_original` and `nothing_of_a_copy_that_has_partly_started_calls_the_original` in
`crates/halyard/tests/operations/twins.rs`.
