# Half an emoji stopped a sync node

Found by the model-run test of odd and oversized input.

## How it showed

A to-device message with half of a surrogate pair aborted each node at which a dehydrated device's messages were read.

## Cause

The page was made with `json!`, which parses each message.

## Fix

The messages stay text. [Stored JSON stays text](../../stored-json-stays-text.md).

## Test

`tests/known_issues/fixed/limits/odd_json_trips_a_reader.py`.
