# The queue of a bridge that is down outgrew all that it referred to

Found by reading.

## How it showed

A member read 60 messages one by one. The server kept one receipt, and the queue 60. So it went with changes of keys, key counts, purged events and
synced to-device messages: no quota or retention policy bounded the queue.

## Cause

Only delivery deleted a row.

## Fix

From format 6 on, a courier whose transaction has been refused for 10 s deletes the rows behind it that are gone, or that a later row repeats.
What stays is a row of about 120 bytes for each thing that the server keeps anyway. The bridge loses nothing that a device with an old token would get.

Each round reads the whole queue, so the next waits a hundred times as long as it took. The courier holds 16 bytes for each subject in one partition.

A fixed limit was rejected: Matrix cannot tell a bridge of a gap, and refusing writes would let one bridge stop its rooms.

## Test

`down_bridge_keeps_every_receipt.py`.
