# A damaged last cut hid a logout from a restore

Found by a model-run test of restores.

**How it showed.** The token worked again, and the command named no damage.

**Cause.** The search for the latest moment passed over cuts that it could not read.

**Fix.** The command names the last cut if that is not the one it read. The logout stays lost, since only that cut says where its slice is.

**Test.** `tests/known_issues/fixed/archive/damaged_cut_drops_a_logout_in_silence.py`.
