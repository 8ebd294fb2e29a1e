# Idle connections took a node's memory

Found by the model-run test of limits. One user's 500 unread thumbnails aborted a node of 4 GiB, and 60 unread files of another server took 2.9 GiB. A stranger's unfinished bodies took 0.44 MiB each.
0.6.0 has all three.

## Cause

A download was charged only once it had its file, and kept the file while it waited for the budget. Nothing bounds how many wait. A thumbnail was also read whole, and copied.
The first 256 KiB of a body or an answer were free for each connection, for 30 s or for 5.

## Fix

A download that must wait lets its file go, and opens it again afterwards. So a far file that has left the cache meanwhile is fetched twice. A thumbnail of over 512 KiB is checked in one pass, and sent in pieces in another.

Of a body that takes over 250 ms, only 16 KiB are free, so such a body can get 429 while the budget is spent. One user's unread answers may hold 128 MiB of free bytes.
The same test saw a stalled upload take 5 MiB for 300 KB. We infer huge pages, and now make room for a whole file only once 4 MiB have come.

A refused body was read to its end, which kept about 0.2 MiB of buffers for each connection. At most 512 are now, and the others are closed, so their senders may miss the answer.

## Test

`idle_connections_take_a_nodes_memory.py`, in three forms, and `a_reader_cannot_pile_up_small_responses_within_their_grace`. The uploads have no test.
