# A restore cut a running `redact` short

Found by a model-run test of restores.

**How it showed.** A backup was taken during a `redact`, whose user was then deactivated. After its restore over 3,800 of 4,001 messages were back.

**Cause.** Only repeated orders held up a departure, and this one was not repeated.

**Fix.** An order that was under way at the moment is given again too.

**Test.** `tests/known_issues/fixed/restore/restore_cuts_a_running_redact_short.py`.
