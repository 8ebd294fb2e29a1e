# Expiry made a healthy archive refuse an old backup

Found by the model-run test of the operator's tools.

**How it showed.** Two days after a restore, a backup from before it could be restored only with `--exactly`.

**Cause.** Expiry deletes whole spans. The first that stays can hold the last cuts of an earlier history, whose bases are gone, and the restore took
those for witnesses.

**Fix.** Such a stretch counts as expired, as it would a day later, unless it is the newest. The restore that followed it has kept its logouts.

**Test.** `fixed/archive/expiry_blocks_an_old_backup.py`, which deletes the span itself.
