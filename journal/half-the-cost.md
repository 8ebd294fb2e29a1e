# Half the cost of a delivery

**Problem.** A sixth of Tern was to take 2.9 cores at the peak, and four times the peak a p99 of 100 ms on 9.

**Result. Both are missed.** [In turn with 0.2.0](figures-of-0.4.0-and-0.5.0.md#a-sixth-of-tern), the median is about halved and the cores fall by about an eighth, to 4.1. Nearly all of that is the workers'.
Four times the peak is now held for two minutes, at a p99 of 154 and 182 ms on 11.6 cores.

## Fewer, fuller nodes

We had guessed that three stores would save a tenth of the whole. One play of each, for 10 to 30 s, on a host that at times held the machine back:

| Stores, relays, workers | Pinned cores | Busy cores | The stores', the workers' | p50, p99, ms | Four times the peak |
|---|---|---|---|---|---|
| 5, 2, 12 | 20 | 3.54 | 1.18, 2.12 | 19, 40 | 69 and 128 ms on 11.1 cores |
| 3 of two cores, 1, 12 | 20 | 3.71 | 1.05, 2.44 | 20, 39 | Collapsed, and Prompt broke once. It also had [no pickups](cores-to-spare.md#not-kept), and we do not know which mattered |
| 3, 0, 7 | 11 | 4.05 | 1.29, 2.55 | 21, 50 | |
| The same, with a period of 24 ms | 11 | 3.77 | 1.12, 2.49 | 27, 71 | |

The differences are within the noise. Fewer nodes save machines, and no CPU that we could show.

## The roofline that is left

| | Now | The least | What we would do next |
|---|---|---|---|
| 50,000 responses a second | 2.5 cores | 0.75 as bare polls | Fewer responses for the same deliveries. The kernel is 37% of a worker, and making the answer 10% |
| 2,800 commits a second | 1.25 | 0.7, reckoned | Keep a room's newest rows with its leader, since point reads are 7%. Fuller entries already bring a commit to 300 µs |
| The log and the relays | 0.26 | | Nothing at this size. At the whole target's four times, [typing](stubs-and-three-hops.md#what-is-left) |
| An idle cluster | 8% of a core | [3%](quiet-groups.md#what-is-left), before any work | Of 640 wake-ups a second, 160 are the looks for resting threads, at half a point. The goal needs rarer heartbeats, and so a slower failover |

A [guided build](a-guided-build.md) took a fifth off in an early trial, which would make 3.3 and 9.3 cores. **That is still not measured.** Beside two other builds on 32 cores, its first build
took 18 minutes and its training passed. We stopped the second at our limit of 24.
