# Admission by the cluster's room

This replaces [the hold after a restart](devices-first-after-a-restart.md). [Overload](../docs/overload.md#the-clusters-room) describes the result.

**Problem.** Each worker judged alone, but most of a message's cost falls on other workers. After a restart of everything, a worker let all its held messages go as soon as its own devices were in,
and so flooded those that were still loading. [On 370 machines](the-redesign-on-machines.md#again-on-370-machines), 3,334 polls were late then. The hold also had no floor, so whatever set it off stopped every message.

## Options

| Option | Verdict |
|---|---|
| Patch the hold, and release its messages at a fixed pace | On paper. No pace fits every cluster, and an early worker still knows nothing of a late one |
| Let the tick's period be the sign, since it grows with the workers' mean load | On paper. It needs no new call, but a small cluster has no period, a mean hides the last tenth, and a worker that waits for the stores is not busy |
| The log's leader sets each worker's rate | On paper. It would have state to lose with its lead, just when the cluster is in trouble |
| Follow the fullest node | On paper. One slow machine would throttle everybody, and a full worker's cost hardly falls with fewer messages, since its answers merge |
| A second queue in front of the gate | On paper. A stranger's requests would take its places before their tokens are checked, and its least backlog of 256 is a minute at the floor |
| **The leader only counts full nodes, and each worker steers its own rate by the count** | Built |

[A rate has collapsed before](work-in-rounds.md), because a node cut its own writes for a lateness that they did not cause. This one differs in four ways. It is absent until the room has been spent for 3 s.
It needs several nodes, each late from its own work. It is never cut below half of what was carried. And it rises again after 10 s of cuts, whatever it hears.

A write is checked twice. Before the gate it is refused if anybody's would be, which costs no fence. It takes its share only once its sender is known, so false tokens take nothing.

## Measured

All are single runs of a twelfth of lived-in Tern on 16 cores, from builds at optimization level 2 unless marked, **on a machine with a load average of 100 to 230**. In the restarts and overloads the simulators were 1.3 to 4.2 s late at p99,
and that is part of every time below.

| A restart of everything, with 30 rooms each | All poll again, s | Slowest write, s | Late polls | Refusals' p99 in the phase; afterwards, s |
|---|---|---|---|---|
| The hold | 50.6 | 81 | None | 21; 19 |
| The cluster's room | 48.2 | 82 | None | 5.1; 0.15 |

The stores were full with loads in both, so admission does not shorten the restart, and the floor did not lengthen it. The limit stayed at its floor for 39 s, and then took 17 s to pass the peak's rate.
This rig showed no late poll before either, so only machines can show whether the flood is gone.

With a zone killed, and then another paused, no limit began on any worker. That run, like the restart, was of the first version, which had other thresholds for stores.

**The goals for an overload are not shown.** The simulators' six cores were full in each run, so we cannot tell whose the late polls and slow refusals were. The loads and builds differ too, so the rows do not compare.

| Build | Times the peak, for so long | Goodput, writes a second | Refusals' p99; the simulators late at p99, s | Late polls | Slowest write, s |
|---|---|---|---|---|---|
| Before | 12, for 40 s | 4,486 | 5.8; 3.3 | 43 | 202, and 48,345 were given up |
| The first version | 7.5, for 25 s | 2,916 | 3.6; 3.1 | 35 | 105 |
| As built, at level 1 | 6, for 20 s | 3,749 | 8.4; 4.2 | 101 | 76 |

The stores were the limit. In the last run the limit began only after some 15 s, since a full store's delay swings between 30 and 190 ms, and the room must be spent for 3 s without a break. From then on the store that we read refused about 150 commands a second,
where it had refused up to 560. Letting a store call itself full while its queue refuses writes is the next thing to try, with a lost zone as the check.

## Wrong guesses

- The first version counted every write that it let in. With the stores as the limit, a worker took 1,000 a second while the whole cluster carried 2,900, so the limit began four times too high and did nothing. It now leaves out what a partition refuses.
- We first let a tenth of the stores spend the room, like a tenth of the workers. But a message reaches only one partition, so that would refuse the other nine tenths' writes for nothing. It takes half.
- Refused clients were first told to return at up to 400 a second for each worker. A restart then had 4,800 refusals a second, which is twice the peak's requests. It is now 150.
- We took the stores' busy share for zero in many samples, and began to look for a fault in the meter. A sample holds only the values that have changed, and it had stayed at one.

## One rule for backlogs

The queue, an owner's line and this limit share one type, `Backlog`: 1.2 s until something is refused, and then 200 ms for 3 s. They remain three places, since each sees what the others cannot: one node's time, one room's turn, and the cluster.
The worker's throttle stays too. It is the only one that can spare a healthy partition's writes beside a full one.

## What it meets

| It meets | Then |
|---|---|
| Credentials | A request that has waited was authenticated before. A logout is never limited |
| Retries | A refusal comes before any effect. A waiting request whose client has hung up is dropped |
| Failures | A report lapses after 2 s, and a new leader has all of them again within half a second. A worker that gets no answer in 2 s goes by itself, and then limits only while it is loading |
| Size | The leader keeps one entry for each node that is not at ease. A node at ease that takes no messages sends nothing, and a relay calls upward ten times a second at most |
| Upgrades | The call is of format 8. Before the finalize each worker goes by itself, so an early worker ramps up over some ten seconds without knowing of the late ones |

It stores nothing, reads no room, and reaches nothing outside.
