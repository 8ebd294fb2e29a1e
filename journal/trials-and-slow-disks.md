# Trials wait for what the line waits for

**Problem.** A node leaves its line when a trial to another source is answered much sooner. Once fences were answered ahead of
the log's syncs, an empty trial was always quick. So with syncs over 300 ms a writer left its line before each answer came, sent its
records again, and left again. Reading the code suggested it. The simulation had no slow disks; with syncs of 400 ms, two
commits a second and no relays, a store's commit was still unacknowledged 6 s after the last write.

**Options**, in the simulation with syncs of 400 ms and two commits a second:

| | Slowest write |
|---|---|
| As it was | Never acknowledged |
| A trial waits for the round if the node's oldest ask does, and the leader opens no second line to its own quorum | 858 ms without relays, 1,626 ms with four |
| Also one more trip on the trial before moving | 419 ms without relays, 493 ms with four |

The wrong guess was that the first change would do. A late trial ends with the same sync as the node's own ask, so it looks quick,
and wins whenever its path is shorter. A fixed wait of 40 ms before moving would have added that to every failover; one more
trip adds a few ms. Taking answers from abandoned lines was not built: it would keep sending the slow log copies.

**Cost.** While disks are slow, a store's trial through a workers' relay holds up that relay's fences for one sync.

**Left** (the first part is [since mended](asks-climb-in-a-wave.md))**.** A line holds 64 unanswered asks, which is 256 ms of a busy one. With syncs of 700 ms, 50 commits a second and 20 relays, the
slowest write took 2.1 s. A fence waits behind records on a line that carries both. With 20 relays and syncs of 100 ms, about a quarter of the
fences did, because the stores' relays hang below parents that also serve workers' relays.
