# An upgraded worker sent bridges nothing while a store ran 0.4.0

Found by the model-run test of the fixes.

## How it showed
The worker was upgraded first. A bridge then got nothing until the store was too, and the status was in order.

## Cause
An added field is absent only where the input ends. A query's reply is followed by its measure, which was read as the stored transaction's added fields.

## Fix
That measure is the reply's length, so it shows where the reply ends. Any query's reply that does not decode is decoded again without it.

## Test
`tests/known_issues/upgraded/upgraded_worker_stops_a_bridge.py`
