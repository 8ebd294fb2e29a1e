# A profile-guided build

**Problem.** The profiles of [a worker](pickups-and-batches.md) and of [a store](a-flat-profile.md) are flat, so no one function is worth tuning. A compiler that knows
which branches are taken can improve all of them.

**Decision.** `deploy/build-binary` builds twice, and trains on `workloads/training.toml` between the builds. No figure is measured with that workload.
A plain `cargo build` is unchanged.

| Tried | Result |
|---|---|
| Keeping a profile in the tree | Not built. It goes stale with each change of the code or the compiler |
| Counters mapped to files, since the simulator killed its nodes | `llvm-profdata` called such a file truncated. The simulator now lets its server end by itself |
| `llvm-profdata` from the `PATH` | It found Debian's older one, and failed after the first build. The script now takes rustup's, or one that is named |
| Training with passwords | Registering took a third of the run. They are off, so hashing is compiled as cold code. Its cost there is not measured |
| Thin LTO in place of fat | Kept, since its last step runs in parallel, and it now runs twice. The two were not compared |

The two builds took 14 and 18 minutes on a very busy machine. The binary [played Tern on 120 machines](tern-on-machines-again.md#all-of-it-on-120). **Its gain by itself is not measured yet.**
