# A last pass missed a Synapse behind a pooler

Found by the model-run test of the fixes to moves.

## How it showed

Through a PgBouncer whose connection was under 2 s old, a last pass ended the move beside a running Synapse, whose later writes were then lost.

## Cause

[A pooler was told by the age of its connection](a-dry-run-stopped-synapses-writes.md).

## Fix

PostgreSQL names the process that serves a connection as that begins. A pooler has none yet, and makes a number up. The last pass compares that number with `pg_backend_pid()`.

Comparing ports would have refused every tunnel and every container with a mapped port. Watching whether a process outlives its connection would have been a matter of time again.

## Cost

One more connection. The client library shows that number only in a request to cancel, which is therefore written into memory.

## Test

`fixed/move/last_pass_misses_a_young_pooler.py`.
