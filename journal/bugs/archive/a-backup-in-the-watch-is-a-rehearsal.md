# A backup from the watch was restored in place as a rehearsal

Found by a model-run test of rehearsals.

## How it showed

A backup was taken in the 20 s after a restore. Restored at the same addresses, it needed `take-over`.

## Cause

A backup of any cluster that was held back counted as not from the server's site.

## Fix

A cluster that only watches is at that site, and its backup says so.

## Test

`tests/known_issues/fixed/archive/backup_in_the_watch_restores_as_a_rehearsal.py`.
