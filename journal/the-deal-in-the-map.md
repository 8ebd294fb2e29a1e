# The deal in the map

This is the first part of [warm shards](warm-shards-one-queue-one-reading.md#1-the-deal): who holds each shard, how that changes, and how balancers follow it.

## The problem

On 0.5.0 a dead worker's device could be loaded three times: by the worker that the balancer's hash chose, by the one that the dealer chose 15 s later, and by its own worker,
which got it back by the clock whether or not it coped. The map of shards lived in the memory of the log's leader, so a failover stopped dealing for a minute. A standby is of use only
if the dealer, the balancer and the workers agree on who it is.

## What was built

| Part | Is |
|---|---|
| The deal | For each worker, four sets of shards: owned, spare, cold and going. It is in the map from format 7 |
| A worker's report | Which shards are warm, and whether it is stopping. It is sent only while the map says otherwise |
| The dealer | A pure function from the last deal and each worker's state to the next. What cannot wait is done every 250 ms, and planned moves every second |
| `GET /shards` | The same lines as before, in which a later one outranks an earlier one. So the old script finds the owners in the new text, and the new script reads the old |

### Where the plan was changed

| The plan said | What was done, and why |
|---|---|
| A holder is a process, and a restarted worker holds nothing | A holder is a name, with a bit for *cold*. A restarted worker's first heartbeat says that it serves no clients, which makes all its places cold, and it waits for that before it listens. So a restart changes no other worker's places, and a rolling restart leaves the deal as it was |
| Three changes: add, swap and drop | So it is, with a mark for the holder that a drop is meant for. Without it, a worker that is about to lose a place still counts as holding it, and is relieved again |
| The hash serves a shard with no warm holder | A cold holder is used first, since it is about to load those users anyway |
| The dealer paces refills | It paces those that it adds, at half of a share at a time. A restarted worker paces itself |
| A zone that stays away is replaced where there is room | Only after a minute, so that those who took its devices are not also filling |

### Bytes

A set travels as runs, and a change of the map carries only the holdings that differ. Neighbouring shards go together where there are few workers. With 500 workers in three zones:

| Change | Bytes that each node receives |
|---|---|
| A worker dies | 434 |
| A zone dies, which changes every worker's holding | 25,335 |
| Nothing happens | None, and no worker reports |

A change of the deal alone also spares each node the search for its relays, and makes no typist look new. Before, every version of the map did both.

### Steering HAProxy's retry

When a worker is killed, HAProxy sends its parked polls again at once, before any check has failed. `use-server` is not evaluated again for a retry, which goes by the backend's hash. With more than
two workers most polls would so have gone to a cold worker, whatever the table said.

| Option | Why not, or why |
|---|---|
| A second tier of proxies for the retry | Twice the connections |
| No retry, so that the client asks again | Real clients pause first |
| Find a key that the consistent hash takes to the standby | It needs HAProxy's own hash of a server's number, which is not documented |
| **A hash over the array of servers that are up** | The script computes, for each worker, a short key that `sdbm` takes to its place. The key is looked up at the moment of the retry. It needs equal weights |

A test kills two of ten stand-in workers, and finds each shard at its own standby from the first request, with HAProxy 2.6 and 3.2.

### A wrong guess: the first worker back

The first dealer gave a shard with no live holder to any ready worker at once. After all workers had died and the log had not, the first one back then got all 4,096 shards, cold. HAProxy's test of that case failed.
Workers that die together are also declared dead a tick apart, and the first one's shards were swapped to the second. So a worker now takes nothing once it has been silent for 1.5 s, and when most are missing
the dealer waits for them as the balancer does. The price is that such a shard can have a dead owner for 15 s, or for a minute after a restart of everything.

The first spreading of standbys counted the shards that two workers share in both directions. One of twelve workers then stood by for 274 shards in place of 341, and the first deal was rebalanced at once. It now counts by owner.

## Trials

9,000 lived-in devices with 10 rooms each, three workers in three zones, and everything on four cores, of which it needs three. Builds were running on the same cores, at a load of 100 to 190 on 32,
so these are rough. The build had standbys, and neither the worker's loop nor the planner. Each figure is one run, and every promise was kept.

| Slowest delivery; slowest write; p99 while away; p99 of the return, in ms | At the usual priority | At a higher one |
|---|---|---|
| No fault | 365; 240; p99 207 | 199; 180; p99 96 |
| A zone is killed | 2,015; 1,556; 249; 295 | 1,221; 877; 109; 64 |
| A zone is cut off | 5,931; 4,293; 225; 198 | 2,032; 1,712; 86; 147 |
| A zone is paused | 6,783; 2,638; 1,130; 590 | 3,555; 2,507; 520; 406 |
| One worker is killed | 4,719; 1,442; 1,311; 762 | 3,015; 2,605; 82; 148 |
| The workers restart in turn, 8 s apart | 7,176; 4,391; p99 3,424 | Not run |

The one takeover that was long enough for its metrics to be read, the killed worker's in the first run, loaded fewer than 15 users a second from the stores. In every takeover the simulators were themselves late, by 240 to 940 ms at p99.
The same death of a worker took 1.2 s with its whole zone and 3.0 s alone, so what is over 2 s here follows the machine's load. That is inferred, and needs a quiet machine to be shown.

The rolling restart showed two faults of ours.

| Seen | Change |
|---|---|
| The second worker stopped before the first was warm again, waited its 10 s, and left 608 shards cold. The third left 1,856 | `halyard admin status --wait`, which the runbook puts between restarts, now also waits while a worker is filling. It is no *problem*, since a worker without room never gets warm, and must not hold an upgrade up. `fleet` gives each node the 20 s that the Helm chart gives a worker |
| A worker that had handed everything over still answered all its parked polls at one moment, which is a takeover's crowd | It ends them at random over 1 ms for each connection, and 6 s at most, while it still listens |

In the same rig a worker took 312 MiB before standbys, and 290 MiB with standbys and the worker's loop.

### Where a takeover's time goes

On a quiet 32-core machine, with 50,000 devices, twelve workers on six cores and twelve slices on one core each, one run of each gave this.

| Slowest delivery; slowest write; all poll again, in ms | 0.5.0 | With standbys |
|---|---|---|
| A zone is killed | 9,568; 8,258; 9,568 | 2,007; 1,802; 1,901 |
| A zone is paused | 19,005; 11,862; 13,173 | 2,916; 2,245; 1,688 |
| A zone is cut off | 9,241; 8,389; 8,061 | 2,769; 2,277; 1,827 |

That misses 2 s. The killed zone's return also had a p99 of 420 ms, which has not been traced. The small rig was then profiled through a kill, with the worker's loop, on cores that builds still shared.
It gave 1,065 ms for the kill and 1,417 for a pause.

| About 5,200 connections moved | CPU beyond the usual | For each |
|---|---|---|
| The two workers | 0.48 s | 0.09 ms |
| The two simulators, two thirds of it in the kernel | 0.77 s | 0.15 ms |

In the large rig all of a dead worker's 7,200 connections belong to one slice on one core. At 0.15 ms each, beside its usual work, that is about 1.4 s of the 1.7 to 1.9 (reckoned). Four slices with three cores each would
spread it over all twelve, which has not been run.

The slices also heard of another's ward only by the roll call, up to 0.5 s after its checks had failed. No real balancer waits so, since each checks every worker. A fall now goes round at once. That changes the measure and not the server,
and its gain has not been measured.

## The fault check

The ordeal `standbys` puts three workers behind HAProxy, so that users poll at their owners and are copied. An owner is killed five times: when its standby is well, is starting again, has just woken from a pause,
runs for a tenth of the time, and has just been deaf. A standby suffers for 2 s, so that the deal still calls it warm. A story kills the owner as soon as a merge of 20,000 joins is committed, brings it back, and kills the other as
all the joins are deleted. No answer may show a part of either. Both passed at the first try, so neither has yet shown that it can fail.

## What the deal meets

| It meets | |
|---|---|
| Forks, readers, removal, credentials, rehearsals, moves | Nothing. It names workers and shards, and no answer depends on it |
| Retries | A report replaces the last. A late one is corrected, since its worker sees that the map is wrong |
| Failures | A new leader goes on from the map. After a restore onto other machines, a deal that names none of the workers is made afresh. A sealed or full log cannot change it, so a worker that starts or stops waits 1.5 s at most |
| Size | At most three places for each shard |
| Upgrades | There is none before the finalize, and the ranges are even. The log and the relays answer the two calls of 0.5.0's workers from that |
