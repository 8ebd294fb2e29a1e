# A history that was given up amended a restore

Found by a second model-run test of [amending](../../amending-a-restore.md), before any release had it.

**How it showed.** `restore --exactly` undid an intruder's password and purge. A usual restore of a newer backup, from before the intruder, brought both back.

**Cause.** The latest history lacked part of that backup, so the one before it was asked too.

**Fix.** Only the latest history is read. Whenever it lacks part of the moment, the command warns. It used to be silent about a logout that it could not keep.

**Cost.** Honest changes that only a given-up history has are undone.

**Tests.** `nearer_restore_lets_the_intruder_back.py` and `restore_drops_a_logout_in_silence.py`, in `tests/known_issues/fixed`.
