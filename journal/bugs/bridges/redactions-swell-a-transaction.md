# Redactions swelled a transaction, and stopped a bridge for good

Found by the model-run test of connectors.

## How it showed

2,500 messages were redacted while the bridge was down. Its next transaction was over 1 MiB, and it refused that for ever.

## Cause

A transaction ends by the sizes that were stored with its items, and each redacted event had since gained `redacted_because`.

## Fix

The courier measures the body. One that is too large leaves out `redacted_because`, so it keeps its id and its events. If it is still too large, as when
pruned events were made whole, a shorter transaction is stored in its place, with an end that is new in format 6.

That one has a new id. With the old id, two couriers could cut at different places, and the bridge would skip the longer one as a repeat.
So a bridge gets events twice if it took a transaction, its answer was lost, and the events then grew by over 100 kB.

## Test

`events_that_grow_while_they_wait_still_reach_a_bridge` in `crates/halyard/tests/scenarios/bridges/sizes.rs`, and the finder's script.
