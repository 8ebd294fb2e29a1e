# What a worker has to ask the store

A worker starts with nothing. Three kinds of question could be too many: a lazy client's senders, the rooms of thousands
of users after a takeover, and the state of thousands of rooms in one initial sync. The runs are single ones on a busy
machine.

## The sender of each message

A lazy client gets the member event of each sender in its timeline. A worker read it once and remembered it, which looked
free with one worker. With seventy, each reads it for itself, usually for one or two devices, and the delivery waits.
On the small machines a call costs about 110 µs on each side.

| Option | Verdict |
|---|---|
| Read and remember | The first design, and still used for anything but a lone message |
| Send a member only once to each device | On paper. It is state that a takeover loses |
| **The body brings its sender's member event** | Chosen (`294814f`) |

It is not stored twice: a replica adds it as it builds the body. That costs two point reads a commit and about 350 bytes
a fetch. In `tern.toml` at 0.029, one worker's reads of the store fell from 687 in 10 s to 10.

## A takeover

A user's rooms are one question to every partition, so a batch costs the same number of calls however small it is. We
went from four batches of 128 in flight to two of 512.

With 105 partitions on three stores, a worker of one thread was killed under 10,000 devices and restarted. Half were
polling again after 1.2 s and all after 2.6 s. The simulator was a second late, so take that as an upper bound. The stores
used about 3.4 core-seconds in the four seconds after the kill. We have no run with the old batches.

By arithmetic, 600,000 devices are then 200 core-seconds of the stores, or 6 s of 35 stores as fast as this machine. Nearly
all of the 63 million scans find nothing. That product of users and partitions is what would force an index of each
user's rooms, and we thought that at this size it did not. [With 460 workers it did](climbing-to-tern.md#974-machines-3-log-100-relays-300-stores-460-workers).

## An account in 20,000 rooms

A cold initial sync made up to six reads a room, 64 rooms at a time, and each 64 waited for their slowest. It now makes
four for a small room, through a sliding window of 256.

| | Before | After |
|---|---|---|
| Cold, s | 3.7 | 3.4; 4.8 under the profiler |
| Warm, s | 0.82 | 0.44 |
| Memory added, the store's caches included, MiB | 510 | 480 |

The 12 to 15 s that we had measured earlier did not come back with either binary. So the cold figure hardly moved. A
profile taken before the change had 35% of the CPU in threads waking one another, as each small query goes to a blocking
thread of the store and back. One query for a room's timeline, state, heroes and receipts would save three quarters of
those. We did not build it: the four are remembered under separate keys, which is what lets other devices share them.
