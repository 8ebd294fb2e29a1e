# State that was made whole stayed empty at a bridge

Found by the model-run test of admins' tools.

## How it showed

A topic came pruned and then whole. The room had it, and the bridge held an empty one.

## Cause

Every delta from an event to itself was taken for a redaction.

## Fix

Such a delta is sent unless its event is redacted.

## Test

The finder's script, on real processes.
