# A restore reopened a banned user's invite

Found by a model-run test of restores.

**How it showed.** Users who were invited at the moment, and banned or kicked later, joined the private room again.

**Cause.** Only the end of a join counted as a departure.

**Fix.** The end of an invite counts too, so the user declines it as the cluster starts.

**Test.** `tests/known_issues/fixed/restore/restore_lets_a_banned_invitee_in.py`.
