# A purged redaction's reason was still served

Found by the model-run test of moderation and that of the operator's tools.

## How it showed

A topic was redacted with a reason, and the history purged. A newcomer read the reason, and nothing could erase it.

## Cause

The redacted event stores a quote of its redaction, which the purge did not touch.

## Fix

Before a step deletes its messages, steps of their own remove what other events repeat of them. A redaction that comes late, for below the
floor, is quoted with no reason. A migration mends the rooms that were purged before.

## Test

`a_purge_takes_quoted_reasons_and_later_edits` in `crates/store/rooms/tests/rooms/removal.rs`.
