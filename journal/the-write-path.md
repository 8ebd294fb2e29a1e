# The write path's speed

The goal is 20,000 events/s in two-person rooms at p99 < 100 ms, with `halyard serve` on 8 cores and fsync on
(`workloads/pairs.toml`). **It is missed by a tenth**: 18,000/s holds, and 20,000 in some runs only. The bound is CPU.

[The cost of a commit](the-cost-of-a-commit.md) has the later work.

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
| After step 8 (`74ed9dc`), on a quiet host, for 10 s | 16,000 | all | 63, 57, 61 |
| | 20,000 | all | 99, 102, 130 |
| The same at `f91b75c`, with [the simulator mended](#ruling-out-the-simulator) | 18,000 | all | 59, 62, 52 |
| | 20,000 | all | 174, 74, 121 |

Each p99 is one run. Sync's own path also changed between these builds.

## Steps

1. **Fewer rows.** A message wrote 13. Positions now go in runs of 32, and a send with a transaction id keeps no reply,
   since its own row tells a repeat. That leaves 10. We expected it to relieve the disk's thread, but saturation stayed
   near 11,500: the bytes were the trouble, not the rows.
2. **Rows without a journal**, which moved the bound from one thread to all eight cores.
3. **Signing** with `aws-lc-rs`, which TLS already brings: 14 to 19 µs against 30 to 34 µs for 600 bytes, on a busy machine.
4. **[A linger](how-long-batches-wait.md)**, which we took out again.
5. **Packed entries, and keys that start with their owner** (`ec7f802`). Allocation and searching the memory tables were
   half of a write's CPU. The leader packs and compresses an entry once, and replicas apply its rows as slices of one buffer.
6. **A beat** (`20db170`). An entry costs eight messages and three syncs however little it holds, so a busy group makes
   one every 8 ms, and the news of a commit travels with the next. Two writers who wait for their replies lost more than
   the beat saved, so it takes three (`67d9bac`).
7. **Skipping the auth rules** for a sender's next message in an unchanged room (`0a20100`).
8. **Remembering a room's totals and its speakers' member events** (`0a2f094`): three of a message's six point reads.

We have no timings of steps 5 to 8 one by one.

## Link-time optimisation

We expected a gain, from the run above that was not alternated. Three builds of `f1bc206` then took turns on a quiet host.

| | None | Thin | Fat, one codegen unit |
|---|---|---|---|
| Build, with the three at once | 3 min 15 s | 3 min 31 s | 9 min 42 s |
| `pairs` at 20,000/s: µs a delivery | 186, 164, 188 | 189, 162, 188 | 190, 166, 168 |
| The same: p99, ms | 185, 59, 130 | 116, 60, 119 | 844, 74, 79 |
| `steady`: µs a delivery | 24.9, 27.8, 23.0 | 27.6, 28.2, 28.4 | 26.8, 23.4, 23.0 |
| `wake-10k`: last answer, ms | 84, 87, 76 | 85, 78, 76 | 77, 77, 84 |
| `initial-sync`: median, ms | 6.7, 8.1, 7.3 | 7.8, 8.2, 7.6 | 5.5, 7.2, 5.5 |

Only the initial sync gains beyond the noise, by about a millisecond. That is not worth tripling every install, so we use none.

## Ruling out the simulator

Up to `74ed9dc`, at 18,000/s and more, the simulator's own tasks started 12 to 25 ms late at p99, and we suspected it of
the miss. It had two faults. Each write made an error ahead of need, which with `RUST_BACKTRACE` set takes a backtrace
under a global lock (`7ea12ce`). And a process keeps at most 1,024 writes unanswered, only 50 ms of them, so `pairs` now
plays from two (`941de08`).

Mending them did not meet the goal. These are six runs of 10 s at 20,000/s on a quiet machine, at `941de08` and `9b2411e`
in turn, whose write paths are the same:

| | | | | | | |
|---|---|---|---|---|---|---|
| p99, ms | 270 | 391 | 614 | 96 | 110 | 135 |
| The server's cores, of 8 | 7.7 | 7.7 | 7.7 | 7.4 | 7.4 | 7.3 |
| The simulator's cores, of 24 | 3.7 | 3.7 | 3.5 | 3.7 | 3.6 | 3.6 |
| Its lateness at p99, ms | 4.3 | 4.3 | 3.7 | 4.2 | 3.8 | 4.2 |
| Writes that met its cap, of 199,924 | 86,672 | 100,641 | 130,231 | 0 | 0 | 6,544 |

The cap is now 100 ms of writes, so it binds only once the goal is lost. The server is at its limit: the three bad runs
cost 197 to 203 µs a delivery and the others 184 to 187, and 200 is all that 8 cores have.

## What bounds it

An event is three HTTP exchanges, one send and two syncs, and costs 350 to 375 µs at 20,000/s: 7 of the 8 cores. Offered
25,000/s, the fat build delivered 19,300 in its one run, which the simulator may have capped.

The profile is flat. At 18,000/s on a busy machine:

| Share | Where |
|---|---|
| 17% | The kernel |
| 12% | The allocator, a third of it collecting blocks that other threads freed |
| 9% | Comparing bytes, and searching the memory tables |
| 3% each | Copying, and signing |

No function of ours reaches 1%. Not tried: storing content once, where the graph and the history now each hold it.
[`raft-engine`](rows-without-a-journal.md) was faster, but cannot tell when it has lost synced entries.
