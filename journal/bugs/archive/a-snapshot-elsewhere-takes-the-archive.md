# An old snapshot at another address took the archive

Found by a model-run test of rehearsals.

## How it showed

While the server was down, its snapshot started at another address. After 20 s it was the server, kept its one-time keys and made its old state the
latest moment. The real server was then held back.

## Cause

A cluster on its own disks at a new address only watched the claim. Its log was not compared with it.

## Fix

It is compared, as at the old address. Only a restore or a copy, which is known to be old, may lack what the claim names. After a move, a worker
that starts waits for that verdict, for 5 s if the archive hangs.

## Test

`tests/known_issues/fixed/snapshot_elsewhere_takes_the_archive.py`.
