# A rehearsal's store joined a server that was restored from the same backup

Found by the model-run test of the operator's tools.

## How it showed

A spare store was restored with `--rehearsal`, from a plan with the real log nodes. It joined the real cluster and was given replicas.

## Cause

Both clusters' ids came from the same history and the same log nodes.

## Fix

A restore's id also comes from the names and addresses of all its log nodes and stores. Putting `--rehearsal` into the id was not chosen: nodes that were told different things must still meet, so that the whole becomes a rehearsal.

## Cost

None, since a restore already needs the same plan on every node.

## Test

`rehearsals_store_joins_a_restored_server.py`.
