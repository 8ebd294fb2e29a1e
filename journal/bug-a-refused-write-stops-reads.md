# While one partition's history is lost, a refused write stops reads of a healthy one

Found by the model-run test of the fixes to recovery.

## How it showed

One partition's stores went back, and the log restarted on its right disk. Other partitions were read until someone tried to write to them.
That write got 503, and so did their reads from then on, until the newer disks returned.

## Cause

Since `a111558` a replica refuses reads under a log that has lost history if it holds any commit that is not ordered. That includes one made after
the loss was known, which cannot have been acknowledged.

## Why it is still open

No fix has been tried yet. The change stays, since without it a follower hid an acknowledged commit and a logout.

## Test

`known_issues/federation/refused_write_stops_reads.py`, which is expected to fail.
