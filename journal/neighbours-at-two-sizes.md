# Busy neighbours, at two sizes

**Problem.** Eleven ways for one user, room, peer or failure to hold up everyone had been fixed one by one, on a busy machine. Some
had no case, and few had been played at ten times their size. The goal is a p99 of 200 ms for other users, with memory in its caps.

## What the cases hid

- **A bystander waits for each message before its next**, so a stall of 5 s was one sample among hundreds, and the p99 missed it. A
  long wait now also counts for the messages that would have begun meanwhile.
- **No bystander's room was forked**, though it was forked rooms that a flood of `createRoom` had starved. A remote member now forks
  a second bystander's room before each message.
- **`backlog` ran on one process**, which has no round trips to put in series. It runs on a cluster now.
- A flood of joins in a busy room, the two outages and push had no case.

## The figures

One run each, on a quiet 32-core machine that played two cases at a time, each with 8 cores for the cluster and 8 for the simulator.
Rate limits were off, which is harsher than the default. A worker's caches may take 768 MiB, and a store is planned for 4 GiB.

| Case | Others' p99 at 1× and 10×, ms | Their worst wait at 10× | At 10×, MiB: all workers | all stores |
|---|---|---|---|---|
| `mass-ban` | 27, 38 | 41 | 1,306 (four) | 758 (one) |
| `returning` | 45, 61 | 76 | 2,049 (four) | 520 (one) |
| `newcomers` | 26, 33 | 44 | 639 (four) | 324 (one) |
| `join-flood` | 25, 31 | 56 | 1,975 (four) | 385 (one) |
| `large-messages` | 15, 93 | | 3,220 with all other nodes | |
| `neighbours`: `/members` | 21, 23; forked 25, 22 | 36 | 319 (two) | 426 (three) |
| initial syncs | 15, 29; forked 16, 20 | 33 | 333 | 430 |
| `/sendToDevice` | 28, 31; forked 29, 28 | 39 | 456 | 1,088 |
| a peer's receipts | 20, 16; forked 12, 17 | 28 | 466 | 1,093 |
| `createRoom` | 24, 46; forked 22, 21 | 67 | 477 | 1,841 |
| `backlog`: one room | 11, 15 | 42 | 205 (two) | 606 (three) |
| 50 rooms | 16, 17 | 28 | 386 | 1,511 |
| `mixed-transactions` | 10, 9 | 11 | 169 (two) | 390 (three) |
| `store-outage` | 11, 41 | 54 | 265 (two) | 1,128 (three that live) |
| `log-outage` | 11, 35 | 54 | 251 (two) | 699 (three) |
| `pushers` | 23, 61 | 81 | 551 (two) | 449 (three) |

None missed. What they do not show:

- **Machines of one core.** A flood there shares a thread with the bystander. Here each node could use eight cores.
- **The flooder's own fate.** With 1,000 transactions of receipts under way, the peer had under four answered in 8 s.
- **Ten times is often longer and not harder**: `backlog` and `mixed-transactions` send one transaction at a time, and the joins and
  returns keep a fixed number under way.
- **The outages are timed after the restart.** The fault check times failovers.
- The simulator was 13 ms late at p99 in the larger `large-messages`.
- **A peer's change of keys still gets 503 while a partition is lost**, and its whole transaction with it. Taking it earlier broke
  Fresh. `tests/federation/outage.rs` holds that, and no case times it, nor a rename that waits for a lost room.

## A returning server's backlog

The specification has a server send 50 events and wait for the answer, and Durable has us answer after the commit. So the rate is 50
events over one transaction's latency, and a new message waits for all before it: 100,000 took 27 s into one room and 49 s over 50.
The 550 to 750 events a second that we began from were a busy machine's. A quiet one gave 3,700 and 2,000 with the code unchanged.

A transaction passed the fence, read each room's version and ACL, checked the signatures, and wrote. These ran in turn, three times,
with 7,000 events:

| | One room, events/s | 50 rooms | |
|---|---|---|---|
| A fence and a read first | 4,093, 4,516, 4,817 | 2,033, 2,148, 2,150 | The new code with its memory of versions off |
| **The command checks the ACL, and the worker remembers versions** | 4,593, 5,229, 4,969 | 1,994, 2,354, 2,205 | Kept. The ranges overlap, but each room of a transaction costs the stores one read less |
| Also checking even a lone event on another thread | 4,468, 5,268, 6,024 | 2,444, 2,513, 2,616 | Not kept. It gains only with spare cores, and adds two hand-overs to every live message |
| Answering before the commit | | | On paper. A crash would lose what was accepted, unless a queue is replicated first, which is a commit too |

We had blamed the round trips, and on loopback they were a tenth at most. Of one room's 10 ms, the signatures take 2 and the commit
5 to 6. Over 50 rooms the signatures take about 5 ms on one thread, and the median room's commit 10, since all 16 partitions
make entries and sync at once. What bounds it now is [the cost of a commit](the-cost-of-a-commit.md).

A server that an ACL denies now has its signatures checked before it is refused. It could always have that done in another room.

A mixed transaction takes 5 to 6 ms and a local message 3 to 4. Its typing and receipts still pass the fence and read the ACL.
