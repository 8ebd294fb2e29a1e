# A restore only warned where it undid logouts

Found by a model-run reading of the open issues.

**How it showed.** If the archive never had a partition of some history, the restore printed a warning after its work, and logged-out tokens worked
again.

**Cause.** Refusing could not bring those logouts back, and would have left only `--exactly`, which also drops those of every other partition.

**Fix.** The restore is refused before it writes anything, on every node alike, and names the partitions. `--accept-lost-logouts` goes on and keeps
the rest. A history whose cuts span at most 10 s is within the archive's promised lag, and is not refused. Expiring those partitions' sessions was not
chosen, because an old password would still let the intruder in.

**Test.** `fixed/restore/restore_goes_on_without_a_partitions_logouts.py`.
