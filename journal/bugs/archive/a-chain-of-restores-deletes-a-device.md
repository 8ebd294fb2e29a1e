# A chain of restores deletes a device

Found by a model-run test of the fixes to restores.

**How it shows.** A restore keeps a later account, and its user logs in. A restore of a nearer moment then ends a device that only this moment had, though nobody logged out.

**Cause.** A history that was given an account with its devices keeps no trace of one that it has logged out. So `may_have_ended_unknown` takes any change to that account's list
of devices for a logout, and a login changes it too.

**Fix.** [A restore copies access whole](../../one-rule-for-restores.md), so it no longer guesses at logouts.

**Test.** `tests/known_issues/fixed/restore/chain_of_restores_deletes_a_device.py`.
