# Stores amended a restore differently

Found by a model-run test of the fixes to restores, before any release had it.

**How it showed.** A forcing lost part of a backup's moment in one partition. In the restore, the store without that partition kept no later logout, and the tokens worked where it led.

**Cause.** A [doubtful history](a-restore-after-a-forcing-undoes-a-logout.md) is asked only if some of the moment was lost, and each node judged that by the partitions that it held.

**Fix.** Every node judges by the moment's frontier, which has each partition's commit and hash. If its own partitions show no loss, it reads the others. A loss that only
the restored rows show, as where the frontier has no hash, counts for that partition alone, so its copies still agree. Always asking would be simpler, but would repeat
an intruder's purge that a return to copies had undone.

**Cost.** If a forcing or a return to copies followed the moment and lost none of it, each store downloads every later partition, one at a time.

**Test.** `tests/known_issues/fixed/restore/stores_amend_a_restore_differently.py`.
