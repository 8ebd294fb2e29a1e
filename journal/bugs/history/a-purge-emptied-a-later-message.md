# A purge emptied a later message

Found by the model-run test of the fixes to delayed events and removal.

## How it showed

A room was purged, and not blocked, while a link was down. What the other server's user wrote afterwards had no content when ours joined
again.

## Cause

As read from the code: every message that came was emptied until one of our users entered.

## Fix

The room keeps the purge's time, and spares a message that is dated later. That trusts the author's clock, so a blocked room spares none.

## Test

`purge_empties_later_messages.py`.
