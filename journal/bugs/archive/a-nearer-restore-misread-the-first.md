# A nearer restore misread what was done after the first

Found by a model-run test of the operator's tools. Each script is in `tests/known_issues`.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| Messages were purged by an order from before them | A mark of an old purge and a new shutdown passed for a new purge | Each order to purge a whole room leaves a dated row, and only a new one counts | `fixed/archive/old_purge_empties_a_later_moment.py` |
| Purged messages came back after a rejoin, or before the finalize | A rejoin clears that mark, and format 5 has none | The same row. Under format 5, a purge that has reached its shutdown's commit counts | `upgraded/rejoin_hides_a_purge_from_a_restore.py` |
| After the way back, good devices were deleted | An account that had been kept without devices seemed to have logged them out | Its list of devices must have changed since | `upgraded/nearer_restore_deletes_good_devices.py` |
| A bridge was removed | The list of bridges is one row, which each new epoch rewrites | None: see below | `keeping/nearer_restore_removes_a_bridge.py`, which is expected to fail |

Judging a missing bridge by the list's version was tried, and [undone](a-restore-brought-back-a-bridge.md). So the bridge is removed, since its token may have leaked. The command lists that.
