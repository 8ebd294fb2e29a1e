# Chains of restores undo what one restore keeps

Found by the model-run test of the fixes to restores.

## How it showed

| After | What came back |
|---|---|
| A restore, `rooms purge`, and a restore of a later backup | The purged messages |
| The same with `/logout/all` or a demotion | A device or an admin from between the two backups |
| Three restores | An old password, and ended tokens |

The first two had no warning.

## Cause

By the code: a purge was repeated only if it had met the room's newest commit. A cluster leaves no trace of ending what it never had. And the chain of histories is
followed by positions, which two histories do not share.

## Fix

| Case | Rule |
|---|---|
| The purge | It is repeated |
| A logout of all devices | It leaves a row, and the devices that this history never knew then end. Under format 5 a new list of devices with no older session stands in for that row |
| A demotion | An admin must be one in every history that speaks |
| Three restores | A restore notes the history of its moment, and positions are compared only within one. A restore of the latest moment now leaves that note too |

Under format 5 that costs those devices also to someone who only logged out of her last one. A logout of all from before a finalize is missed if both the moment and the latest history have format 6.
An admin who was made between the two moments must be made again.

## Test

`nearer_restore_undoes_a_purge.py`, `nearer_restore_undoes_logout_all.py` and `third_restore_undoes_a_password.py`, in `tests/known_issues/fixed`.
The logout from before a finalize is shown by `tests/known_issues/not_upgraded/finalize_hides_a_logout_from_a_restore.py`, which is expected to fail.
