# Faults that were seen once

None of these was reproduced, and nothing was fixed for them.

| Seen | Tried since | Result |
|---|---|---|
| A starved simulation reported Durable broken 15 times, and its output was not kept | The model-run test of limits played four runs with nine nodes on one busy core. We played six of `smoke.toml`, with remote listeners, for 30 s each. There the cluster and the simulator shared one core with two busy loops, and pairs of them were paused at random, in four runs for up to 35 s | Durable was kept in all ten. Only one of its rules depends on time: `play/owed.rs` calls a message lost after 30 s of silence. It never fired |
| [A store never listened](../recovery/a-store-never-listened.md) | 272 new clusters with six stores each, on one core beside a busy loop | Every node listened |
| [A poll was 5.6 s late after a restart](../../a-crowds-reads-in-batches.md) | [Later restarts on one machine](../../full-size-again.md#a-restart-on-one-machine) | No poll was late. On hundreds of machines some still are, which is a known issue |
| [A cut zone cost 10.6 s](../../where-a-takeover-spends-its-time.md) | [Six later cuts](../../full-size-again.md#lost-zones-on-one-machine) | The slowest delivery took 3.0 s |
| [A zone's return stalled the cluster for 0.5 s](../../a-returning-worker-copies-again.md) | Nothing aimed at it | |
| [Three stores collapsed under imports](../../making-a-world.md) | Nothing aimed at it. The simulator now imports fewer rooms at a time | |
