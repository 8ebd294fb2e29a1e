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

The two builds took 14 and 18 minutes on a very busy machine. The binary [played Tern on 120 machines](tern-on-machines-again.md#all-of-it-on-120).

## Its gain

The training now has lived-in traffic: mostly Element X, with encrypted content, threads, conversations and pushes, under a seed of its own. The script worked unchanged, in 28 minutes on 32 cores that five other builds shared for most of that time.
These plays are of `73cbd4eb` at a twelfth of lived-in Tern's peak, on a quiet 32-core AMD EPYC. Each kept every promise.

| One play of 60 s each | Cores | Sync nodes | Stores | Log and relays | p99, ms |
|---|---|---|---|---|---|
| Plain | 2.57 | 1.60 | 0.74 | 0.24 | 47 |
| Guided | **2.11** | 1.38 | 0.54 | 0.20 | 44 |

**That misses the goal of 1.6.** In six further plays, two of a cluster's twelve sync nodes ran the guided build. They took 18%, 17%, 19%, 20%, 16% and 11% less CPU than the plain ones beside them.
The gain includes thin LTO and one codegen unit, which were not timed apart.
