# The latest moment could be of a history that was given up

Found by reading the manual, which admitted it, and by the model-run test of the operator's tools.

## How it showed

After a lossy forcing or a restore to an earlier moment, a restore of the latest brought back what had been given up, until new bases existed. After a
return to a copy the status was even in order meanwhile.

## Cause

A restore took the last whole cut, whatever followed it. The status compared only epochs, which a copy keeps.

## Fix

Each cut names the log's last recorded loss. The status counts only a whole cut with the present epoch and loss. A restore whose moment is followed by cuts
of another asks for `--at`. A partition with no replica up no longer keeps cuts from being whole just because its next base is due.

Nothing shows in the archive until the new history's first cut, which follows the watch. And while the archive is down or slow, more than 10 s are at risk:
the only cure is to refuse writes, which would let a backup's failure stop the server.

## Test

`in_order_while_latest_is_given_up.py`, and `the_latest_moment_is_refused_while_it_is_of_a_history_that_was_given_up` in `crates/halyard/tests/operations/archive_faults.rs`.
