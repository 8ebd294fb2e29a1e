# A pledge vouched for an old log

Found by the model-run test of the fixes to recovery.

## How it showed

Log node C lagged, and ran on. B got SIGTERM, and left a pledge with C. A, B and one store then returned to snapshots, and B started first.
No log node stayed in doubt, so the old log granted to two old stores. An acknowledged message was gone, and the status was in order.

## Cause

A replica that started on a pledge counted as having all that it had. But a pledge only names its giver's last entry, and here nobody held that.

## Fix

A pledge vouches only if the giver or a peer that it hears has that entry. Otherwise the giver stays in doubt, and [warns](a-lagging-or-empty-folder-vouches.md) the others.
Likewise, a peer that is catching up counts only while somebody has its floor.

## Cost

Such a start counts as a whole restart of the log, even if the missing entry was never committed.

## Tests

`a_pledge_or_a_peer_that_catches_up_vouches_only_if_somebody_has_its_last_entry`, and the script `pledge_vouches_for_an_old_log.py`.

The tester's script paused C, and no longer got its pledge once pledges came after 2 s of silence. It now fills C's disk, and checks the same.
It showed the loss in 2 of 2 runs before the fix, and in 0 of 2 after.
