# A message that waited for a key was listed before its parent

Found by the model-run test of late history, with a port of the random test of readers.

## How it showed

Dan's answer came and waited for his key. His question was withheld, was fetched later, and waited too. When the key came, the answer was listed before the question.

## Cause

The rule that files late events needs parents first. A review lists events in the order in which they came, and so do a released redaction and a soft failure that is taken back.

## Fix

Every turn that has a late event puts parents first before anything is worked out from its order, in one place. Cost: one pass over the turn's events.

## Test

`messages_that_waited_for_one_key_are_listed_parents_first` in `crates/halyard/tests/federation/backfill/order.rs`.
