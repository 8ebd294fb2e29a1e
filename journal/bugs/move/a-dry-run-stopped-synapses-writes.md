# A dry run through a pooler stopped Synapse's writes

Found by the model-run test of outside programs.

## How it showed

With PgBouncer in transaction mode, `import-synapse --dry-run` failed, and Synapse then answered nearly every message with 500.

## Cause

The import made its session read-only, and the pooler gave those connections to Synapse. The import itself failed on its named statements.

## Fix

Each query is a read-only transaction of its own, with an unnamed statement and a local setting, so nothing stays on a connection.

A pooler also hides a running Synapse from the last pass, since the connection that Synapse uses then bears our name. A connection that is older than
the command has been lent to it, and the last pass refuses that.

## Cost

Each query takes two more round trips, and is planned anew.

## Test

`fixed/move/import_through_a_pooler_stops_synapses_writes.py` in `tests/known_issues`.
