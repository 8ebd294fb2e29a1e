# Standbys copy from memory, and licences cover shards

## The problem

A device that moved to another worker was loaded from the stores, at 1.2 ms. So a zone's loss was work for the stores just when they had
least room, and its return was a second such loss. A logout called every worker, so its cost grew with the cluster.
[The plan](warm-shards-one-queue-one-reading.md) gave each shard a standby. This entry says how that was built, and where the plan was wrong.

## What was built

| The plan | What was built | Why |
|---|---|---|
| The owner tells its standby who is followed | The standby asks, every two seconds, with the version of each shard's list | The owner then keeps no state about standbys. A lost message, a restart and a new deal need no code. It costs one small call for each pair of workers in each round |
| Subscribe, then take a snapshot | Take a copy, then subscribe, and discard the copy if a record has named its user meanwhile | A user who is subscribed and not loaded makes requests wait, and they would have waited for a worker that may be dead. A table of 65,536 positions tells who was named |
| Fill from the stores first, as the simpler way | Only from another worker's memory | A copy has the shape of a store's reply, so it goes through the code of a load. Filling from the stores would have needed the same listing, and a pace of its own |
| A snapshot of a shard as of one position | Each user, and each room, as of a position of its own | The source then waits for no body, and holds no lock for longer than one user takes |
| One cache replaces passes and seats | One struct holds both, and a followed user supplies a missing pass or seat | A pass needs only thin records. A followed account needs each commit's body, and is dropped when one is lost. Without passes, a user could not send while their account's partition is down |
| A licence's shards follow the deal | The worker asks for them, in numbered requests | A dropped holder may not have read that it was dropped. And behind a balancer that ignores the deal, every message would have passed the fence |

A copy carries the positions at which each room's state and keys last changed. Element X's encryption connection sleeps through messages, so its token
is often older than the copy, and without them each of its rooms would be read.

A device's to-device messages used to be kept only once it had polled on that worker. They are now kept for every followed device, within the same bounds, since
one that arrives during a takeover would otherwise be read.

**Dozing** makes a standby cheap. A room lists its wakeful followers apart, and a commit visits only those. Rousing is inside the functions that tell which rooms
changed, so no caller can forget it. Events were already rendered only on demand.

## What it gained

One run of each, on four CPUs of a machine whose load was above 100, so the times are rough. There were 9,000 devices with 10 rooms each, on three workers.
The second build also has the deal in the map, the balancer's quicker checks and the new admission, so only the counts and the memory are this change's alone.

```sh
python3 fleet local workloads/tern-lived-in.toml log:3 relay:3 store:3 sync:3 sim:2 --scale 0.015 --rooms 0.33 \
    --age 60 --zones 3 --steps 0.5x10,1x40 --zone-trials kill
```

| | Before | With standbys |
|---|---|---|
| Users' rooms loaded a second: in the 10 s after the kill, while away, in the return | 384, 68, 115 | 0, 0, 0 |
| Users copied a second, in the return | | 123 |
| All poll again after the kill | 4.0 s | 1.4 s |
| Slowest delivery: after the kill, in the return | 4.0 s, 2.0 s | 1.5 s, 0.3 s |
| p99: while away, in the return | 157 ms, 334 ms | 199 ms, 165 ms |
| Workers' cores at the peak | 0.72 | 0.63 |
| A worker's memory at the peak | 291 MiB | 344 MiB |

The standby's CPU is below this machine's noise. Its memory was 18 KiB a device **with 10 rooms each**, and will be more with 30, or where fewer rooms are shared.
Every promise was kept in both runs. Scopes of licences were not timed: a test counts which workers a logout calls.

On a quiet 32-core machine, with twelve workers and a later build that has other changes too, the slowest delivery after a zone was killed, paused or cut off
was 2.0, 2.9 and 2.8 s, against 9.6, 19.0 and 9.2 s on 0.5.0. That is one run of each, and misses the goal of 2 s. A worker had 433 to 443 MiB, against 387 to 401.

`licences/model.rs` has a second search of 172,802 states for scopes. Each of their four safeguards, when left out, lets a token write after its logout.
The least obvious is that a worker may not vouch by a scope that it read two requests ago, since the log may be at the one between.

## What is left

- A worker reads the members of encrypted rooms from the stores in the background, also as a standby. Their hashes have a key of each process's own, so they cannot be copied.
  That is about 36 calls a second from each worker, whatever the load, until all are read.
- A fault in one cache now outlives its process, since a rolling restart copies it along. A release that mends such a fault must rename `sync.CopyShards`.
  Model tests compare a standby's answers with the truth, but nothing compares copies with the stores in a running cluster.
- Counts under a user's own push rules are copied once. Those that the owner reads later are read again after a takeover.

## What a copy meets

| It meets | |
|---|---|
| Forks | It has the user's memberships as the owner does, and then takes the same deltas |
| Readers | Sync's own code reads it. It holds no event, so nothing about visibility is copied |
| Removal | Redactions and purges come through the feed. A room that had any commit since the copy begins from that commit |
| Credentials | A copy from before a logout is discarded. Afterwards the logout comes through the feed, and calls the standby |
| Retries | It is a read |
| Failures | It names its era, and is refused in another. A gap in the feed drops the cache, which is reported cold and filled again. A dead partition holds up no copy |
| Rehearsals | It reaches nothing outside |
| Size | A reply has 64 users, or fewer once it has 2,048 rooms. Copying stops at two fifths of the users that a worker may hold |
| Upgrades | Without a deal, which format 7 brings, nothing is copied and every licence covers all shards |
| Moves | Nothing to bring |
