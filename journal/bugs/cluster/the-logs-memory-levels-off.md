# A log node's memory seemed to grow for ever

Found by [an hour's run of the simulator](../../what-grows-with-age.md), in which it still grew by under 0.5 MiB a minute. We found no leak, and changed nothing.

One process ran a log node and a reader, under an allocator that counts live bytes. It ordered 1.5 million records, ten to an entry.

| Entries, in thousands | 0 to 5 | 20 to 25 | 45 to 50 | 75 to 85 | 110 to 125 | 145 to 150 |
|---|---|---|---|---|---|---|
| Least and most live MiB | 1, 16 | 49, 63 | 107, 112 | 100, 127 | 104, 127 | 119, 125 |

It rises for the first 45,000 entries, about what fills the two tails. After that it climbs by some 25 MiB over 35,000 entries, and falls back. We take that for the buffers of
rows and of Raft's entries, which are flushed when they are full. Within one such climb it looks like a leak.

The peaks were equal, and the second trough was 4 MiB above the first. So two cycles cannot rule out some ten bytes a record. Nor did the run have followers, typing or
new members, whose rosters grow by design, and it does not count what the server's allocator holds back.

## Test

`the_memory_of_a_log_node_and_a_reader_stops_growing_once_their_tails_are_full` in `crates/log/tests/memory.rs` is a short form with larger records. It would notice only a leak of
over 180 bytes a record.
