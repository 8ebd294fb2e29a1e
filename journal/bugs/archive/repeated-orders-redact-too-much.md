# Two repeated orders redacted too much

Found by a second model-run test of [amending](../../amending-a-restore.md), before any release had it.

**How it showed.** Two orders with a limit of two took four messages of spam. After a restore, four older messages were gone too.

**Cause.** Each was repeated with a limit of four, and the second passed over what the first had taken.

**Fix.** No count bounds a repeat alone. Its dates and its start admit only events of the timeline that the later rows have redacted. The stored row keeps its form.

**Cost.** An event stays whole if it has the same millisecond as one that was spared, or was purged later. The command counts those. Events outside the timeline stay whole too.

**Test.** `tests/known_issues/fixed/moderation/two_orders_redact_innocent_messages.py`.
