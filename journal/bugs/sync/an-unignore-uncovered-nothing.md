# An unignore uncovered no sticky event or receipt

Found by the model-run tests of sync and of clients.

## How it showed

After Cat stopped ignoring Ann, a new device got Ann's sticky event and her receipt. The device that had kept syncing never did.

## Cause

Both were read only from the token on, whatever had happened to the ignore list.

## Fix

After any write of that list, both are read from the start. The list's past is not kept, so the cost is that each such write sends all of them again, for every joined room.

## Test

`unignored_users_sticky_event_never_comes.py` and `unignored_users_receipt_never_comes.py`.
