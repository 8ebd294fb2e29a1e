# After a restore, a room's shutdown overtook a `redact`

Found by a model-run test of restores.

**How it showed.** Up to 100 of 100 redacted messages were served to former members.

**Cause.** Both were repeated side by side, and the shutdown made the order's senders leave.

**Fix.** A shutdown waits for its room's repeated orders.

**Test.** `tests/known_issues/fixed/moderation/shutdown_undoes_a_redact.py`.
