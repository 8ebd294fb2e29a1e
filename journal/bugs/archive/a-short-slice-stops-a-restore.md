# A later slice that was cut short stopped a restore

Found by a second model-run test of [amending](../../amending-a-restore.md), before any release had it.

**How it showed.** A whole backup, or a whole earlier moment, could not be restored beside an empty later slice.

**Cause.** A range past an object's end is refused before any checksum is compared, and that error did not count as damage.

**Fix.** Every read of a range takes an object that is too short for damaged. Beside a single backup, any failure to read the later rows is a warning.

**Test.** `tests/known_issues/fixed/archive/short_later_slice_stops_a_restore.py`.
