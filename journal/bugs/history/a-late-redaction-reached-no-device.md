# A redaction that filled a hole reached no device

Found by the model-run test of late history.

## How it showed

Ann had synced a message. Its redaction could not be fetched when the next event came, and she paged past the hole. When the redaction came, the server erased the text, but no sync had it or
was `limited`. Her device kept the text.

## Cause

[Announcing](../../passing-holes.md) left out all redactions, on the belief that one which erases a held event is never late. It is late when it fills a hole.

## Fix

The commit that lists a late redaction looks at what that erases. If the stored content changes, the redaction is late news: sync is `limited`, and bridges get it. That holds whether or not
anyone has passed the hole, since a device may have had the text from before. Only a redaction that is listed together with its target is still quiet.

Cost: a fetched redaction of a message that we hold now makes one sync `limited`, also in ordinary backfill of an absence.

## Test

`a_redaction_that_fills_a_hole_makes_the_next_sync_limited` in `crates/halyard/tests/federation/backfill/passing.rs`.
