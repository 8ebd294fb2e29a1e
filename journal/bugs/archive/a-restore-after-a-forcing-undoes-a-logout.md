# After a forcing, a restore undid logouts

Found by a model's reading of the fixes to restores.

**How it showed.** A phone logged in, a backup was taken, and the phone logged out. A forcing on an old disk lost all three. A restore of the backup then let the phone in,
and an old password too.

**Cause.** Only the latest history spoke, since [an earlier one may be an intruder's](a-given-up-history-amends-a-restore.md).

**Fix.** A restore with `--exactly` now notes what it gave up, and that stays silent, as the operator asked. Any other history that the cluster has left is *doubtful*. It is read
if the later ones lack part of the moment, and may only end rights. Where it changed a password, the old one may have leaked and the new one may be an intruder's, so neither works.

**Cost.** Those accounts need `accounts reset-password`, and the command names them. A mistaken takedown that a return to copies had undone is repeated, unless the restore has `--exactly`.
Each such history is one more download.

**Test.** `tests/known_issues/fixed/restore/restore_after_a_forcing_undoes_a_logout.py`.
