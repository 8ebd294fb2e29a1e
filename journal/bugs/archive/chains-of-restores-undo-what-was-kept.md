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
| A logout of all devices | It always rewrites the user's list of devices, which format 5 has too. If that row is new and no older session is left, the devices that this history never knew end |
| A demotion | An admin must be one in every history that speaks |
| Three restores | A restore notes the history of its moment, and positions are compared only within one. A restore of the latest moment now leaves that note too |

The cost: someone who had no session left, and logged in after the first restore, also loses those devices. An admin who was made between the two moments must be made again.

## Test

`nearer_restore_undoes_a_purge.py`, `nearer_restore_undoes_logout_all.py` and `third_restore_undoes_a_password.py`, in `tests/known_issues/fixed`.
