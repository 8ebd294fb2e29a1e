# The write path's speed

The goal is 20,000 events/s in two-person rooms at p99 < 100 ms, with `halyard serve` on 8 cores and fsync on
(`workloads/pairs.toml`). **It is not met.** The bound is now CPU.

| Build | Offered, events/s | Delivered | p99, ms |
|---|---|---|---|
| Before this work (`b13dcb6`) | 6,000 | all | 96 |
| | 12,000 | all | 247 |
| | 18,000 | 11,000/s | 7,602 |
| [Rows without a journal](rows-without-a-journal.md) | 12,000 | all | 37, 38, 42 |
| | 20,000 | 16,600/s | 1,999 |
| With faster signing, on a contended host | 16,000 | 15,600 to 15,900/s | 142, 169, 338 |
| The same with `lto = "fat"` and one codegen unit, on a quiet host | 16,000 | all | 44, 49, 50 |
| | 20,000 for 20 s | 19,100 to 19,600/s | 397, 696, 987 |

Each p99 is one run. The last build was not alternated with the default one, so the gain from link-time optimisation is not
isolated; it took 15 minutes to build on a busy machine. Sync's own path also changed between these builds.

## Steps

1. **Fewer rows.** A message wrote 13. Positions now go in runs of 32, and a send with a transaction id keeps no reply,
   since its own row tells a repeat. That leaves 10. We expected it to relieve the disk's thread, but saturation stayed
   near 11,500: the bytes were the trouble, not the rows.
2. **Rows without a journal**, which moved the bound from one thread to all eight cores.
3. **Signing** with `aws-lc-rs`, which TLS already brings: 14 to 19 µs against 30 to 34 µs for 600 bytes, on a busy machine.
4. **[A linger](how-long-batches-wait.md)**, which we took out again.

## What bounds it

An event is three HTTP exchanges, one send and two syncs, and costs 390 to 470 µs at saturation. The goal needs about 350.
The profile is flat. Shares of all CPU, on a busy machine, before step 3:

| Share | Where |
|---|---|
| 30% | The room's turn: hashing and signing 9, point reads 6, auth rules 3, the rest building and encoding rows |
| 10% | Applying, of which 7 is inserting into memory |
| 9% | Reading and writing sockets |
| 9% | The log's thread, flushes and compactions |
| 3% | Raft itself |

Allocation is about 11%, spread over all of these. Authentication and its fence, routing and the body fetch are each
under 2%.

Not tried: storing content once, where the graph and the history now each hold it; remembering that a sender may speak
while the room's state is unchanged; keeping marks and totals in the room's memo. Receipts, markers and to-device messages
gain from steps 1 and 2, but we did not measure them on one-core nodes.
