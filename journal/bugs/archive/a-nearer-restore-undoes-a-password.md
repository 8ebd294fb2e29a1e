# A second, nearer restore undid a change of password

Found by a model-run test of restores. [An earlier fix](a-given-up-history-amends-a-restore.md) caused it.

**How it showed.** A restore went too far back, and kept a new password. A restore of a newer backup then brought the old one back.

**Cause.** Only the latest history was read, and it held that password as part of a commit that the backup had too.

**Fix.** A restore notes its position and the cut that amended it, and the restored cluster's cuts repeat that. A restore of a later moment reads that cut's history first, and then
the latest, whose own writes outrank it. A new password there also ends the devices that it never knew.

A forcing or a return to copies leaves no such note, and has [a stricter rule](a-restore-after-a-forcing-undoes-a-logout.md).

**Cost.** One more download of the node's partitions.

**Tests.** `nearer_restore_undoes_a_new_password.py` and `two_restores_keep_what_both_histories_ended.py`, in `tests/known_issues/fixed`.
