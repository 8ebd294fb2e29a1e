# Counts that a gateway refused were sent again

Found by the independent test of clients and connectors.

## How it showed

A gateway answered 400 to a notification that held only counts. It got that six times in 40 s. 0.4.0 sent it once.

## Cause

By reading: a dropped notification left the counts as untold, which the retry of failed counts took for a failure.

## Fix

Counts that the gateway refuses count as told.

## Test

`fixed/push/refused_counts_are_sent_again.py`, seen to fail without the fix.
