# The baseline

Commit `1905d02b265f38d6dad9cfc497a9827d92ca8710`, the baseline, is the first that does the main job end to end: a
write or a forked history goes in, and every affected long poll gets exactly the right change, on a cluster of separate
processes. Later versions are measured against it, with `bench/run --against 1905d02`.

## What it did

`cargo test --workspace` passed its 345 tests. `workloads/forks-10k.toml` broke no promise:

| | |
|---|---|
| Cluster | 3 log, 3 store, 2 relay and 3 sync nodes on one machine |
| Population | 10,280 devices, 35 remote servers |
| Histories | 2,641 forks, 1,101 merges, 205 reversions, 315 deletions, 295 soft failures, up to 49 tips |
| Checked | 547,082 deliveries, and 204,563 responses in full |
| Halfway, every process was killed | Nothing was lost, and every device went on from its old token |

That run shared 32 cores with compilers (load average 136), so its latencies say nothing about the server.

## On a quiet machine

`halyard serve` on 8 cores of a 32-core AMD EPYC virtual machine, in three runs that alternated with `904d47e`. Every run
is shown, in order, and none broke a promise. In the first round the host was short of CPU: our cores waited 27 s for it in
all, against 2 to 3 s in the others.

| | Baseline | `904d47e` |
|---|---|---|
| `steady`, 170,000 deliveries/s: p99 ms | 120, 100, 114 | 42, 37, 43 |
| `steady`: µs a delivery | 35.2, 35.2, 34.8 | 41.8, 40.8, 42.4 |
| `steady`: deliveries a response | 3.3, 3.2, 3.0 | 2.5, 2.3, 2.6 |
| `pairs`, 5,000 events/s: p99 ms | 264, 181, 99 | not run |
| `pairs`, 12,000 events/s: p99 ms | 3,998, 2,130, 487 | 96, 57, 41 |
| `wake-10k`: last answer, ms | 141, 140, 120 | 115, 102, 89 |
| `wake-10k`: KiB a parked poll | 25.4, 26.4, 24.0 | 6.8, 6.1, 6.4 |
| `initial-sync`: warm median, ms | 14.0, 12.7, 8.6 | 14.3, 12.5, 8.6 |

**CPU a delivery got worse, and missed its goal of 40 µs**, which `30949d3` had met with 35 µs and a p99 of 80 ms.
Writes that commit sooner leave fewer deliveries to share a response: a response cost 94 to 110 µs, and cost 104 to
116 at the baseline. We take that for the cause, but did not isolate it.

**The initial sync is no faster than the baseline's.** Our changes to its rendering do not show here, and the rounds
differ by far more than the two builds do.

## Getting Synapse to finish

We allowed Synapse about three minutes a round for `steady`, having guessed two for its set-up. It finished in none, so
we now set Synapse up once and play on copies of its database. Of the next three rounds, two were cut off at 500 s:
`wake-10k` alone takes 417 to 453 s.

We then allowed 600 s, with `wake-10k` on half of the cores and the other cases in turn on the rest. All three rounds
finished `wake-10k`, `steady` and `pairs` at 20/s, and were cut off before `pairs` at 40/s and `initial-sync`. We ran the
last of those later. After each cut Halyard's first busy run, `steady`, had a p99 of 48 and 52 ms against 30 before any.
Synapse's database may still have been writing; we did not check.

We expected a quiet machine to favour Synapse, and it did not. Its wake-up took 105 to 109 s there, and 22 s in one run on
a busy machine with a newer processor. We did not find why, so the docs also give ratios to its best run.
[Performance](../docs/performance.md) has those, and the present comparison with the baseline.
