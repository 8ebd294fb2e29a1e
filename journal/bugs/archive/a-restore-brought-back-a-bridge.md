# A nearer restore brought back a removed bridge

Found by the independent test of the last fixes.

## How it showed

Two bridges were added between two backups. The first backup was restored, and one bridge was added again and later removed. After a restore of the second, its token
worked.

## Cause

By reading: an earlier fix took a missing bridge for one that the later history never had, unless the list's version had passed its number. The two histories had numbered
it differently.

## Fix

That fix is undone, since its fault let someone in and the earlier one only removes a bridge. Only a record of removed bridges could tell the two apart, and none was
built.

## Test

`fixed/restore/nearer_restore_brings_back_a_bridge.py`, seen to fail before.
