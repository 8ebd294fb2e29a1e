# Going round a broken link

## The problem

Seed 131 of the fault check cuts one store off from the log's leader and from one peer. The store still has a majority
for its partitions, so it goes on leading them, but it cannot get their commits ordered. Writes to those partitions waited
until the link healed. Seed 16 holds the same cut for 18 s, and a write took 19.0 s.

The log does notice: after 3 s without heartbeats its map prefers other leaders. But the store hears of maps over the
same broken link. And a log follower, when asked, only names the leader that the store cannot reach.

## Options

| Option | Verdict |
|---|---|
| A store that cannot reach the log hands over what it leads | On paper. It must tell its own trouble from an election in the log, or every store would hand over during each one. It must also refuse to take the lead back. And it leaves alone the same fault elsewhere: a worker that cannot reach a partition's leader, or a relay that cannot reach the log's |
| Log followers pass appends on to their leader | On paper. It covers one call, and it would hide from callers who leads, so the extra hop would stay for good |
| Any node passes on any call, when the caller asks it to | Chosen. Every call that is routed is already safe to repeat, so nothing new has to be argued about safety. A fence that takes a detour still starts after it was asked for |

## What the details are for

- **Nothing waits for a detour until one has worked.** A silent leader is more often hung than cut off. Had the search
  waited for the go-between to find that out too, failover would have taken 600 ms in place of about 420. So the detour
  is sent beside the ordinary rounds.
- **Three fixed go-betweens.** Picking any live node would have every node connect to every other whenever the log is down.
- **The direct link is tried beside the detour,** not in place of it. Otherwise each try would stall callers for 300 ms.

## Figures

The slowest write while the cut lasted. One run each of `check seeds 16 131`, with debug builds on six cores that had
other work, at load averages of 60 to 200. In those runs even writes with no fault took up to 0.9 s.

| Seed | The cut lasts | Before | After |
|---|---|---|---|
| 16 | 18.0 s | 19.0 s | 2.2 s |
| 131 | 4.2 s | 5.9 s | 1.6 s |

We then played four seeds once each on 16 cores of their own, again with debug builds. Through every such cut, of a store
or of a worker, the slowest write took 79 to 331 ms: 292 ms in seed 16 and 331 ms in seed 131. Two of them, 5 and 196, had
missed the time bounds by far at a load average of about 180 and low priority, as had five other seeds played there. None
gave a wrong answer.

In the log's own tests, delivery resumed 428 ms after its leader was killed and 424 ms after it was paused, so detours did
not slow those down (one run).
