# After a restore, a user's quarantine left their later files served

Found by the model-run test of takedowns.

## How it showed

A file was uploaded after a backup, which was then restored. `files quarantine --user` succeeded, and the file was still served.

## Cause

A restore leaves files alone, and takes back the list of each user's uploads. Nothing else said whose a file was.

## Fix

A restore [keeps the lists](../../amending-a-restore.md) that the archive has. For the rest, the last 48 bits of a new file's id are a keyed hash of its uploader and the 80 random
bits before them. After any loss of history the quarantine lists the whole store for such ids, which takes as long as that list. A note inside each file would have cost a read of every one.

Files that 0.4.0 took have no such id, and without an archive nothing says whose they are.

## Test

`tests/known_issues/fixed/restore/restored_users_files_escape_takedown.py`.
