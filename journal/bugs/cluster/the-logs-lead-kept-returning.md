# The log's lead kept returning to a full node

Found by the run on 1,000 machines.

## How it showed

At the peak the lead went back to the first log node five times, and that node had five of the six spells in which the leader was full. After the leader's death the election took 0.4 s, and three more handovers then made writes slow for 15 s.

## Cause

Every group's lead returns to its first replica once that has room. A log node's room was judged by its load as a follower, which says little about a leader's. And the return gains nothing, since a log node has no other leads to even out.

## Fix

The log's lead leaves only a node that is slow, stopping, drained or unable to lead. For its first 10 s, a leader that is full of its own work also stays unless its delay reaches 1 s, since what waited for it would fill any successor too. That rule is reasoned, and no run has called on it.

Our first version left the lead on a drained node that had to keep its copy, because only the return had moved it. `drain_stops_the_archive.py` caught that.

## What it gains

These are single runs of lived-in Tern, on a machine that builds and another run shared. The leader lost 60% of its speed for 25 s, and all nodes were uneven.

| Build | Moves of the lead | p99, ms | |
|---|---|---|---|
| Before | 2, and one more at the start | 236 | |
| After | 1 | 1,352 | The stores were full, and a partition's lead moved three times |
| After, again | 1 | 2,605 | The worst came 20 s after the move. Even the simulators took 40% more CPU from before the spell on, so the allowances were too small |
| After, with 15 relays, and twice the room for all but the log | 1 | 549 | The move took 3 s, with means of 100 ms. The worst three seconds came as every node's disk was slow. The relays left the slow node, and the means were then under 50 |

So they show the moves, and **do not show a p99 of 200 ms**. We infer that the shared machine spoilt the last three.

A zone that had held the leader once [stalled the cluster for 0.5 s on its return](../../a-returning-worker-copies-again.md), and the lead's return was a suspect. But the earlier build had a slowest delivery of 717 ms on a return in which the lead stayed, while the returning workers had delays of up to 142 ms.
Two paused zones' returns with this build had 322 and 537 ms, and a p99 under 100. That stall remains untraced.

## Cost

The first log node is no longer sure to lead, so all should be equally quick. `fleet local` can aim a spell at `log-leader`.

## Test

`a_lead_that_stays_leaves_only_a_node_that_is_slow_or_must_go` in `crates/base/replica/src/plan.rs`, and `drain_stops_the_archive.py`.
