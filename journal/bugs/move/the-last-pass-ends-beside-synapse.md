# The last pass ended a move while Synapse ran

Found by the model-run test of the move, and by that of rehearsals.

## How it showed

Synapse was idle, on SQLite or under another role of PostgreSQL's than the importer's. The move ended. A later message and a logout never came.

## Cause

The importer looked only for connections of its own role, and for writes during the pass.

## Fix

On SQLite it asks the kernel for locks on the file, which Synapse holds for as long as it runs. On PostgreSQL it counts the connections of every role
that may insert events. So a superuser's idle connection now refuses the pass too, and is named.

## Test

`last_pass_ends_beside_a_running_synapse.py` and `last_pass_by_a_reader_misses_synapse.py`, under `tests/known_issues`.
