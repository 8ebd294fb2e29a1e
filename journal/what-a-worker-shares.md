# What a worker shares between responses

The goal is 40 µs a delivery, of which a bare socket takes 11 to 16, and one rendering of a 20,000-member commit for
thousands of devices. Answers must also be the same from a warm worker and a cold one.

## Remember reads instead of keeping state

| Option | Verdict |
|---|---|
| Cache whole responses (on paper) | Tokens, counts, filters and transaction ids differ for each device |
| Keep each room's state, timeline and receipts, patched by each commit (on paper) | Three caches that must each be right as of any reader's position, with races between a store read and a commit or redaction |
| **Keep a room's last commits, and remember store reads under keys that never go stale** | Chosen |

A range is the store's part followed by the recent commits, behind one trait, so one code path makes every answer. A
read is filed under the position at which state last changed and the room's last redaction. Nothing is invalidated, and
concurrent answers share one read. We first had one version for all state, so each join made its delivery wait for the
room's name to be read again; non-member state now has its own.

Lazy clients get each timeline's senders every time. Remembering what each device holds would save about 350 bytes a
delivery, but it is state that a takeover loses and a lost response falsifies.

## Long lists

A list of 512 or more state events or user ids is rendered and deflated once, off the async threads, in blocks of 128.
A response names the longest list that it needs, less some places and plus a few items, and renders only the blocks
that its exceptions break. Caching the fold of each range instead would make a 7 MB copy for every small change of
state that follows a big one. Deflating on first use would have every thread wait on the same block.

`device_lists.left` must know whether a departed user shares another encrypted room. Asking each of the reader's rooms
costs members × rooms reads for one leave. We ask the partitions for the departed users' rooms, once a worker.

## Measured

One thread, over the tests' stand-in for the cluster, so with no HTTP or sockets; optimised, with debug assertions, a
counting allocator and a machine that was busy. 2,000 lazy devices in one room. Times are the best of 20 to 40 rounds.

| | |
|---|---|
| A request arrives and parks | 2.5 µs, 6 allocations; 1,160 bytes held, with its task |
| A 700-byte message wakes it and is rendered | 5.1 µs, 19 allocations |
| A loaded user with one device and one room | 890 bytes |
| 20,000 joins in an encrypted room, gzip (one run) | 138 µs a device, the one rendering included |
| Warm initial sync of 200 rooms (1.0 MB) | 0.9 ms; 1.6 ms with gzip, on very repetitive text |

Through `halyard serve`, with the same machine three times oversubscribed, `workloads/initial-sync.toml` had a median of
17 to 18 ms. We guessed at the response buffer's growth and sized it from the events. That took 0.94 ms to 0.93 in the
measurement above, so we dropped it. That measurement misled us, as [a profile later showed](where-a-delivery-spends-its-time.md).

## What was not shared

At first, store reads were filed by their exact range, and a worker kept nothing for a room that its reader had left.
[Both have changed](sharing-reads-between-tokens.md).
