# One user can fill the stores' disks

Found by the model-run reading of the journal and the docs.

## How it showed

A user stores data until a disk is full, and then everyone's writes are refused.

## Cause

History is never purged, and only uploads and account data have a quota. The rate limits allow some tens of GB a day.

## Why it stays

No fix was built. These were weighed on paper.

| Option | Verdict |
|---|---|
| A quota for each owner | A user makes more rooms, and a room's quota would let one member silence the rest |
| A stored quota for each sender | Their events lie in every partition, so each message would need a second commit. No default suits both a bridge and a small disk |
| Keep the last of the disk for small commands | Small ones fill it too, only later |
| Once a disk is tight, pace each sender by the bytes that their commits take | The likeliest. The store must report both facts in its reply, since a to-device message to a thousand devices takes a thousand times its request |

## Test

`known_issues/stress/one_user_fills_the_disk.py` still shows it.
