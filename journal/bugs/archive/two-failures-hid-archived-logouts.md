# Two failures hid the logouts between them

Found by a model-run test of the [rule for witnesses](../../what-a-witness-knows.md).

## How it showed

One partition died, users of the others logged out, and 20 s later their stores died too. The restore was refused for partitions that lacked only their last 2 s.
With `--accept-lost-logouts` it undid logouts that the archive had.

## Cause

Only the last cut and the last whole one could be witnesses. A partition of which the last cut lacked one commit fell back to before the first failure.

## Fix

For each partition that the last cut lacks, the restore searches the partial cuts for the latest that has it.

One run was also refused after all stores had died at once. The inferred cause is a commit just after the first partial cut, with the next cut over 10 s later. That cut now follows after 5 s. No test shows this case.

## Cost

About 11 reads of a cut for an hour of partial ones, for each time at which partitions failed. A partition that lagged in every round can cost a read of each. `verify` reads each witness.

## Test

`fixed/restore/two_failures_hide_archived_logouts.py`.
