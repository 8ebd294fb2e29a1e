# Finding the node that answers

## The problem

Writes need a partition's leader, reads need any replica, and appends, fences, heartbeats and the feed need a relay or
the log's leader. Each must get past a node that is dead, paused, cut off or merely slow: writes within 1 s, wake-ups
within 2 s.

## What we chose

One routine (`crates/base/cluster/src/route.rs`) serves all of them. It asks the node that answered last, moves on at
once after a failure, a decline or 300 ms of silence, and when a node is only slow it asks the next *as well*.

On paper we rejected a timeout for each attempt. It abandons a slow command and sends it again to the same busy leader.
With a hedge the first call stays open, and followers merely decline the copy.

The price is that every call may arrive twice. Commands carry a request id and the log takes only a partition's next
commit. A typing notice carries a random id, which the log's leader remembers, so that a late "started" cannot undo
"stopped". A new leader has forgotten those, and an operator's `drain` has no id.

## Strays

We believed that the request id made commands safe. The fault check's seed 2013 showed a state key going back to an old
value 0.7 s after two later writes had been acknowledged. A partition kept a reply only with a commit. So when the attempt
that answered was a refusal, or changed nothing (as a client's retry of a state event does), it left no trace, and a
slower attempt of the same request was decided afresh on a later state.

| Option | Verdict |
|---|---|
| Keep every reply | Each refusal and each repeated receipt would cost a commit and a record for every worker |
| Mark hedges, and keep their replies | Not enough: the first attempt may be the one that answers, and the hedge the stray |
| A deadline in the request | It rests on clocks |
| **If another attempt is unaccounted for, ask once more and have that reply kept** | Chosen. It costs one more round trip, and only after a failure |

The second reply is the one that the client gets, so a stray that slips in between the two counts as the request's effect.

## Figures

The slowest time from the start of an append until a reader's feed had it. Three log nodes, two relays, one writer and
one reader, each a thread with real sockets and disks; dev build, one record at a time, ten runs:
`cargo test -p halyard-log --test it -- --nocapture`.

| Fault | Best run | Worst run |
|---|---|---|
| The log's leader killed | 599 ms | 684 ms |
| The log's leader paused, sockets open | 534 ms | 687 ms |
| The paused leader wakes | 17 ms | 37 ms |
| The relay in use paused | 279 ms | 309 ms |
| Both relays killed | 4 ms | 5 ms |

Then the whole server: `cluster up --store 4 --relay 2`, dev build, 32 rooms written through one worker (about 100
messages/s) and polled through the other, with the faults one after another. One run, on a 32-core machine whose load
average rose to 160 from other work. All 10,198 acknowledged messages arrived once, and no request failed.

| Fault | Slowest write | Slowest delivery |
|---|---|---|
| None | 0.24 s | 0.23 s |
| The log's preferred leader paused | 0.92 s | 0.94 s |
| Each relay paused | 0.53 s | 0.53 s |
| A store paused | 0.75 s | 0.75 s |
| That store killed | 0.71 s | 0.71 s |
| Its 12 replicas rebuilt (4.7 s, nearly empty) | 0.28 s | 0.33 s |
| A new store takes 12 replicas (10 s) | 1.11 s | 0.97 s |
| A second store killed | 1.28 s | 1.28 s |

The last two rows miss the 1 s goal for writes. They came last, with the machine far oversubscribed, but we have not
shown that this was the cause.

## What went wrong

- **A failover test that passed in 3 ms.** Pausing a relay cannot cost less than the 300 ms of silence, so nobody was
  using the relays. A node's first heartbeat goes to the log, because it has no map yet, and the log then stayed its
  favourite for five seconds. In a large cluster every start would have put all workers on the log's leader for that
  long. The favourite is now dropped when the node's relays change, and the test fails if the pause costs nothing.
- **Bounding hedges by concurrency.** We first allowed four hedging requests at a time on each route. On review that
  bounds nothing: with many workers and partitions a route seldom has four requests, so overloaded stores would get
  every read three times. Now a hedge costs ten requests' worth of credit. We have not measured either under overload.
