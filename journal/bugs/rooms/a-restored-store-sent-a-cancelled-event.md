# A restored store sent a cancelled event

Found by the model-run test of the fixes to writes and sync.

## How it showed

A backup was restored, the log was lost before any worker had run, and recovery was forced. A message that had been cancelled after the backup was sent.

## Cause

The new log [took the forcing for whole](a-forcing-failed-every-delayed-event.md), and had lost the restore's record.

## Fix

After the log is lost, a forcing counts as whole only if the stores know exactly one epoch. So in a cluster that was ever restored or forced, losing the log fails its delayed events.

## Test

`restored_store_sends_a_cancelled_event.py`.
