# A proxy's JSON string swallowed a transaction

Found by the model-run test of connectors.

## How it showed

A proxy in front of a bridge answered 200 with a JSON string, and the bridge never got that transaction.

## Cause

Any JSON counted as the bridge's answer.

## Fix

Only an object or an array does. [A later fix](a-proxys-json-object-swallowed-a-push.md) deals with a proxy's object.

## Test

`proxys_json_swallows_a_transaction.py`.
