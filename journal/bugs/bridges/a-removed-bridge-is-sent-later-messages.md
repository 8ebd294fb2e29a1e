# A removed bridge was sent later messages

Found by the model-run test of clients.

## How it showed

Behind a slow link, a bridge got 12 of 100 messages that were written after `bridges remove` had returned.

## Cause

The courier learnt of a change only from a call by the registry's partition.

## Fix

It also watches the log for the registry's record, and reads the registry again before it sends anything more. Any later message has a later position.

## Test

The finder's script, on real processes.
