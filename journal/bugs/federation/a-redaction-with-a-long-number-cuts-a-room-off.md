# A redaction with a long number cut a room off

Found by the model-run test of odd and oversized input.

## How it showed

In a room of version 5, another server's redaction with an integer of 309 digits was refused, and so was all that descended from it.

## Cause

Its copy for `redacted_because` was made with `json!`. The panic was contained, and so refused the command.

## Fix

The copy embeds the content as text. [Stored JSON stays text](../../stored-json-stays-text.md).

## Test

`tests/known_issues/fixed/limits/odd_json_trips_a_reader.py`.
