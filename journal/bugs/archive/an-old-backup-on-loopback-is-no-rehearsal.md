# On loopback, a trial on the data of 0.4.0 acted as the server

Found by a model-run test of rehearsals.

## How it showed

A backup or a copied folder of 0.4.0 started in another folder with the same plan. It was the server at once, and a test message was pushed.

## Cause

0.4.0 noted no machine or folder, and that counted as the same ones.

## Fix

It counts as others. So on loopback even a restore or a copy in place is a rehearsal if 0.4.0 wrote the data, until the operator takes over.

## Test

`tests/known_issues/upgraded/old_backup_on_loopback_is_no_rehearsal.py`, also with `--copy`.
