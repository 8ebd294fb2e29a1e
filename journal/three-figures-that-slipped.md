# Three figures that slipped

**Problem.** Against 0.1.0, `steady`'s peak memory had gone from 470 to 604 MiB, a parked poll from 2.9 to 5.6 KiB, and an initial
sync from 7.3 to 7.9 ms. We sampled the live heap of both builds by stack, and profiled both.

| Figure | Cause | Change |
|---|---|---|
| `steady` | Each parcel was encoded into a buffer of twice its size (58 MB), and decoded again for the worker in the same process (about 45 MB) | A parcel shares the store's copy, and is encoded only when it leaves the process. With the first changes to a connection, that gave 537 MiB |
| | Buffers of rows were half as large again (31 MB) | They are sealed sooner, and groups keep fewer recent entries |
| A parked poll | A connection's task had grown to 1,536 bytes | 1,280, now with its timer inside. A test holds it |
| | Unread counts had more than doubled the table of a room's followers, and so each smaller table that it had outgrown | The counts are boxed |
| | Not new: a member who was read was remembered twice, and each poll kept its own filter | Once, and shared |
| An initial sync | Weighing the response visited every event once more, which was 6% of making it | Lists and timelines know their size |
| | A response was weighed as if deflated, which can make one of 4 MB heavy and move its thread's other tasks | Only if its client takes gzip |

The two builds then ran at the same time, on a busy machine, with one simulator for both.

| | 0.1.0 | After |
|---|---|---|
| `steady`: peak MiB | 495, 478, 490 | 481, 490, 489 |
| `wake-10k`: KiB a parked poll | 5.1, 4.2, 4.0 | 2.9, 2.7, 3.2 |
| The same, before the followers and members were mended | 3.4, 3.3 | 4.2, 5.2 |
| `initial-sync` at 25 a second, on the same cores: median ms | 10.8, 12.5, 11.1 | 10.9, 12.7, 11.5 |
| At 5 a second, on different cores | 16.1, 11.6, 10.5 | 16.3, 16.4, 9.2 |

A parked poll's figure is the growth of the process, and 0.1.0 alone ranged from 2.3 to 5.1 KiB in one afternoon. Its live heap
grew by 3.4 KiB a poll. The process's peak in `wake-10k` is still 30 to 40 MiB higher, of which 20 are pages of the larger binary.

**A wrong guess.** We first boxed the rare branches of a connection, and its task grew. A task keeps room for every place that a
value moves through, so a request was there three times. `-Zprint-type-sizes` showed it.
