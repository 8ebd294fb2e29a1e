# One member's receipts or event types stopped a bridge for good

Found by the model-run test of admins' tools.

## How it showed

1,000 receipts with long ids, or 700 events with control characters in their type, made a transaction of over 1 MiB.

## Cause

The stored sizes left out a receipt's ids, and counted a character as one byte where JSON takes six.

## Fix

Ids, types and keys are counted as JSON, and so is typing. A transaction of items that were stored too small is [cut](redactions-swell-a-transaction.md) after the finalize.

## Test

The finder's script, on real processes.
