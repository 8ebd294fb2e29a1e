# Store disks that were given up can pass for the right ones

Found by the model-run test of the operator's tools. It is open.

## How it shows

After a forced recovery or a restore, all stores start on the disks that were given up, under the right log. If every partition there holds just as many
commits as the log has ordered, the status is in order. Acknowledged messages are gone, the given-up ones are back, and no token is reset. One commit
more in any partition is noticed.

## Cause

The audit compares the numbers of commits, and positions that the partition has not recorded yet. Nothing in the rows names their epoch.

## The attempt

Each command wrote its epoch into the partition's rows. The audit called a partition lost if the log had ordered one of its commits in this epoch,
and the rows named another. That noticed both cases of the script, and was taken back.

A commit can be made in one epoch and ordered in the next, as when a backup holds one that waited for a full log. Such a backup was restored, and
its store started before its worker. The partition was then called lost on its right disk, and stayed so, since it took no command that could have
written the new epoch. That outage needs no mistake by the operator, so it is worse than the bug.

What could work is for a leader to replicate the epoch before it hands the log anything. That puts a write in the way of every leadership that follows a
new epoch, also on full disks, and has not been built.

## Test

`known_issues/operator/given_up_disks_pass_for_the_right_ones.py`, which is expected to fail.
