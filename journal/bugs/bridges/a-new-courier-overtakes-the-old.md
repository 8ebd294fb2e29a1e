# A new courier could overtake the old one

Found by reading.

## How it showed

After a takeover the next transaction followed the repeated one at once. The old worker's repeat could then come last. That itself was never seen.

## Cause

A courier trusts for a second that its transaction is the newest, and its successor did not wait that out.

## Fix

After finishing another's transaction that had items, a courier waits a second between storing the next and sending it.
One that finds its own second over reads the items once more, since a pause may have hidden a redaction. That has no test.

## What is left

A request that is [held up on its way](../../../docs/inherent-limits.md#the-client-and-bridge-apis).

## Test

`new_courier_overtakes_the_old.py`.
