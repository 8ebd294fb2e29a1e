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

The purge is repeated, and the warning is back. The rest is open, and no fix was tried.

## Test

`fixed/nearer_restore_undoes_a_purge.py`. `keeping/nearer_restore_undoes_logout_all.py` and `keeping/third_restore_undoes_a_password.py` still show.
