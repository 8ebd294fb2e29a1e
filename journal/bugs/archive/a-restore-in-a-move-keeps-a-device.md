# After a restore during a move, no pass removed a device

Found by a model-run test of restores.

**How it showed.** A phone was logged out on Synapse, and every last pass failed over it.

**Cause.** The restore brought the account back with its devices, and without the notes by which a pass knows what to take back.

**Fix.** The notes come too, each marked as incomplete, so the next pass sends that part again or removes it.

**Test.** `tests/known_issues/fixed/move/restore_in_a_move_keeps_a_logged_out_device.py`.
