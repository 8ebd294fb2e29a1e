# Half an emoji stopped an export

Found by the model-run test of odd and oversized input.

## How it showed

A backed-up key with half of a surrogate pair aborted its account's export. The same key aborted a move from Synapse.

## Cause

Both used `json!` on the stored key.

## Fix

They embed it as text. [Stored JSON stays text](../../stored-json-stays-text.md).

## Test

`tests/known_issues/fixed/limits/odd_json_trips_a_reader.py` and `fixed/move/odd_json_stops_the_move.py`.
