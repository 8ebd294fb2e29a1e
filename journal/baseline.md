# The baseline

Commit `1905d02b265f38d6dad9cfc497a9827d92ca8710`, tagged `baseline`, is the first that does the main job end to end: a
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
