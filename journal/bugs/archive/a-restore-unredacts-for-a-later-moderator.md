# A restore undid the redactions of a later moderator

Found by a model-run test of restores.

**How it showed.** The command said that it kept a `redact --as`, and the abuse was readable.

**Cause.** The order was given again, and at the restored moment its sender had no power.

**Fix.** If nobody may send the redaction, the event is erased under a stand-in that is stored as rejected and sent nowhere. Other servers have the first one. A device that synced in the seconds before that step is not told.

**Test.** `tests/known_issues/fixed/restore/restore_unredacts_for_a_later_moderator.py`.
