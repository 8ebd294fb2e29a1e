# A bucket that hung stalled the restore of a single backup

Found by a model-run test of restores.

**How it showed.** The bucket gave lists and cuts, and nothing else. After 240 s the restore was still waiting.

**Cause.** It waited anew for each partition.

**Fix.** The first silence ends the reading of later moments, with the usual warning.

**Test.** `tests/known_issues/fixed/archive/hanging_bucket_stalls_a_backups_restore.py`.
