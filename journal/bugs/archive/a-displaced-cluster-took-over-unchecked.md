# A displaced cluster took over unchecked

Found by the model-run test of the operator's tools.

## How it showed

A restore at the server's addresses saw that the server still ran, and isolated itself. `take-over`, which its status advised, then undid a later logout.

## Cause

Only a cluster that had been restored as a rehearsal was compared with the archive.

## Fix

Every cluster that is not the server is, also one that is displaced or still watching.

## Cost

Taking the archive back from a cluster that has written since needs `--exactly`.

## Test

`displaced_cluster_takes_over_unchecked.py`.
