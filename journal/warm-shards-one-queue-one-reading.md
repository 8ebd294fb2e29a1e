# Warm shards, one queue and one reading of health

This is one design for three goals: a lost worker or zone goes unnoticed, lived-in Tern takes half the CPU, and the promises hold on
uneven machines and on 1,000. They are designed together because each changes the worker and the dealer, and each spends what another saves.

**This is the plan, as it stood before anything was built.** [The first timing](the-redesign-first-timed.md) shows how far it held. A figure marked (M) was measured on 0.5.0, mostly in single runs. One marked (R) is reckoned. Each part has an
entry of its own, with what it gained by itself and where this plan was wrong.

## The problem

| Seen on 0.5.0 (M) | Cause |
|---|---|
| A killed zone keeps devices waiting for 8 to 9 s on cores that are 40% busy, and its return breaks Prompt | Each device that moves is loaded from the stores, at 1.2 ms. 1.06 ms of that reads all 31 of its rooms, of which 0.9 had changed |
| At three times what the cluster carries, a fence takes 576 ms and Prompt breaks | All of a worker's work waits in one queue. Its gates judge by the whole time of a request, and so take a slow store for their own overload |
| A response costs 82 to 87 µs and a commit 850 to 900, where the floors are about 25 and 185 | There is one query for each commit, half of them for pushes. Each poll and each command is a task. A third of the responses hold only typing or receipts |
| Uneven machines with slow spells have a p99 of 1 s, at 30% busy as at 60% | Four mechanisms measure slowness apart. Leaders leave as a herd and return in mid-spell, and moving one worker's shards makes every store scan its users |
| 120 small machines have a p99 of 2.5 s | The same, and each peer costs such a machine 225 µs in each beat |

Most of this is one fault: **our reaction to trouble is work for the stores, at the moment when they have least room.** So the design has three rules.

1. **A move is cheap, because its target is warm already.** Then moves can be early, and a wrong one does little harm.
2. **Each node works in order of importance, and judges by its own delay.** Then a node that is short of time drops the right work before anyone has noticed it.
3. **One place decides every move, from one reading of each node.** Then no two reactions pick the same target.

The log, the partitions, the exchange, the schedule and recovery stay as they are.

## 1. The deal

The *deal* says which workers hold each of the 4,096 shards. It moves from the memory of the log's leader into the replicated map.
It then outlasts a failover, which today stops dealing for a minute, and a restart of everything, after which workers can load their shards before a device has come.

| A shard's holder is | It | The balancer uses it |
|---|---|---|
| The **owner** | Serves the shard's polls and writes, and sends its pushes | First |
| The **standby** | Follows the same users through the feed. It is in another zone, or on another node if there are no zones | When its own checks find the owner down |
| **Filling** | Is copying the shard, and will be the standby when it reports that it is warm | Never, unless nobody else is up |

A holder is a worker's process, and not its name. A restarted worker holds nothing, and its `/health` stays 503 until the map shows the new process.
`GET /shards` lists each shard's warm holders in order, and a balancer reads it anew before it uses a worker that was down. So the balancer, the dealer and the
workers agree on where a device goes next, and the balancer's return over 20 s is deleted. Its hash stays for a shard with no warm holder.

There are only three changes to a deal: **add** a filling holder, **swap** the owner and a warm standby, and **drop** a holder. Everything else is made of them.

| Event | Steps |
|---|---|
| An owner dies, or its zone does | The balancer turns to the standby by itself. The standby serves at once, and needs no word from the map. The dealer swaps when it learns of the death |
| A worker is slow | Swap as many of its shards as the standbys have room for |
| A drain or SIGTERM | Swap, wait until the balancers have followed, and answer the parked polls. A shard with no warm standby first gets one, within the time that a stop allows |
| A worker or a zone returns; rebalancing | Add, wait until it is warm, swap, and drop the third holder |
| A zone stays away | New standbys are added only to workers with room in CPU and memory, since each would then hold half as much again |

One worker's standbys are spread over all workers of the other zones. Pairing whole workers would share more rooms, but a death would double its partner's load.

The deal is advice. **Any worker still answers any user correctly,** so a missing, stale or wrong holder costs only time.

### The 2 s of a takeover

| Step | Today (M) | Budget (R) |
|---|---|---|
| The balancer notices silence | 1.5 s | 0.8 s: a check every 100 ms, a timeout of 300 ms, and two failures. A kill is noticed at once |
| The log and the partitions elect leaders | 0.6 s | The same, and meanwhile |
| The devices connect and are answered | 0.3 ms of a worker and 1.2 ms of a store each | 0.1 ms of a worker. For a zone of 16,700 devices on four cores that is 0.4 s |

Quicker checks will sometimes be wrong, which then costs a reconnection and no load. They change in `deploy/` and in the simulator together.
The 0.1 ms needs Element X's request of 19 KB to be parsed once for each distinct subscription and not for each room, since every returning device sends one.

## 2. The shard is the unit of the cache

One `Shard` holds its users. It answers syncs, checks writes and judges pushes, and it replaces the separate passes and seats of `cache/writers.rs`, `own_shards.rs`,
the four loaders that pace themselves, and the stores' `shard_index.rs`. A user is in one of three states.

| State | Holds | Costs |
|---|---|---|
| **Resting** | The hashes of their sessions and joined rooms, which are enough to check a write | A few bytes each, as today |
| **Followed** | Their account, memberships and unread counts, kept current from the feed | About 19 KiB (M). With 66 KiB today, that leaves 5 of the 90 that a device may take |
| **Polling** | Also their parked polls | |

Whoever polls or has a pusher on the owner is followed on the standby. A user of any other shard is a visitor, is loaded alone, and is forgotten soon, as today.

**A standby must cost little CPU,** since it may double the bodies that a worker takes in, at 20 µs each (M). So a room keeps a body as it came, and renders it when the first answer needs it.
A commit visits only the room's polling followers. For the others it changes one position in the room, which a user's first poll compares with its token.
Only commits that end a session, change a membership or redact are applied at once, by the same code on every holder.

### Filling a shard

A fill subscribes first, then takes a *snapshot* as of one position, and then applies the bodies after it, as a user's load does today. The snapshot has one type and two sources.

| Source | When | Cost for a user (R) |
|---|---|---|
| The owner's memory | It has a warm owner. That is every refill, return and rebalancing | 0.05 ms on each side, and nothing on a store |
| The stores | Nobody holds it: after a restart of everything, or two deaths | 0.1 to 0.25 ms of the stores, against 1.2 to 2 today |

Filling from the stores alone would be simpler. But a zone's return would then cost stores that are 80% busy 400 core-seconds at Tern's size, and filling the first standbys
would cost as much again as starting. Both sources are needed anyway, so both will be measured. The danger of a copy is that a fault in one cache outlives its process.
So debug builds and the fault check compare a sample of copies with the stores.

A snapshot says, for each account and room, the last position at which it changed. A token from before the snapshot is then answered from memory, if nothing has changed since that token.
Afterwards the owner sends its standby the users who begin or cease to be followed, every two seconds and only if there are any. That is no heartbeat, and nothing depends on its arrival.

### A cold start reads what has changed

A room's partition keeps each local member's standing and read mark under the key (shard, user, room), in the commit that changes them. The account's partition lists sessions by shard in the same way.
A shard's snapshot is then one range scan on each partition, and reads no room.

| Question | Answered by |
|---|---|
| Has this room changed since the token? | A map in the store's memory from room to last commit, which is rebuilt from the recent commits' summaries. An older token reads the room's totals, as today |
| What is unread, when a quiet room's first message comes? | The body's tally and the mark in the snapshot. Threads, mentions and custom rules are flagged in the row, and read when needed |

The other candidate was one row of rooms beside each account. It needs one call for a user instead of one for each partition, which suits a visitor. But a job would keep it, so it would lag,
would have to be checked against the log, would cost a commit for each change of membership, and could hold no mark. Rows on the room's own partition are exact.
They take the place of today's rows by user through a migration, since a user's shard follows from their id. The snapshot stays in its encoded form for two minutes. Users who poll in that time are followed from it, and the others rest.

### Logouts

A licence covers only the shards that its worker holds. A logout therefore calls that shard's holders, two or three, and not every worker. It reads them from its own copy of the map, after a fence.
A worker is listed for a shard before it vouches for it, and stays listed until it has said that it has stopped, or its licence is barred. So a standby sees a logout before that is acknowledged, as the owner does, and a takeover needs no new licence.
A licence of 0.5.0 names no shards, and counts for all. `licences/model.rs` gets the adding and dropping of a shard before the code does.

## 3. One context and one queue

Every piece of work has a `Context { principal, class, deadline }`, and it travels in every call between nodes. It is one task-local in place of six.
The only way to start a task takes a context, and clippy bans the others, so none is lost in silence. Passing it as a parameter would be plainer, but would touch every handler for no further check.

A `Node` owns its queues, budgets, clock and source of randomness, and the context points to it. No static holds a node's state, so that many nodes can later run in one process from a seed.

| Class | Work | In an overload |
|---|---|---|
| Cluster | Raft, the feed, fences, replies of other nodes, health checks | Never queues |
| Delivery | Woken polls, devices that another worker has just answered, and the reads that they need | Is never refused. Answers merge as they wait, which bounds their cost |
| Write | Messages, state, to-device, keys, logins and other servers' transactions | Waits in order, and then is refused |
| Outbound | Pushes, and sending to servers and bridges | Keeps a tenth |
| Read | Returning devices, first syncs and history | Keeps a fifth. A returning device is held and not refused |
| Signal | Typing, receipts and markers | Is refused first |
| Background | Fills, migrations, imports and indexing | Keeps a fiftieth |

One type of queue serves a worker's CPU, its memory and each partition. It shares by weight between classes, and evenly between the principals of a class. It has no IO and no clock.
Rate limits and disk quotas stay, because they are policy. The other places of admission and all other kinds of priority are deleted.

- **It starts work only while the node's own delay is short.** `tokio` runs tasks in order of arrival, so the only way to put a woken poll first is to keep that line short. The measure is how long ready work waits for a thread, and at a partition how long a command waits for its turn. Time spent waiting for another node never counts. That ends today's patient gates, and the cut that outlasts a failover.
- **It refuses by prediction.** A request is refused at once if the work ahead of it in its class would outlast its deadline. While the queue has not been empty for a second, that deadline is 100 ms, so that refusals are quick. Otherwise it is 2 s, so that a burst or a failover refuses nobody.
- **It keeps no memory of an overload.** A principal within its fair share is told to wait 2 s at most, and admission follows the present delay.

## 4. Half the CPU

A twelfth of lived-in Tern takes 4.0 cores, and must take 2.0 with standbys. All figures after the first row are (R), and are the cores left after each step.

| Step | Workers | Stores | Log and relays |
|---|---|---|---|
| 0.5.0 (M) | 2.25 | 1.45 | 0.3 |
| Push and federation from memory | 1.95 | 1.1 | 0.3 |
| Members and counts come with the snapshot | 1.93 | 1.05 | 0.3 |
| Typing and receipts wait up to 1 s | 1.75 | 1.05 | 0.3 |
| Small writes are folded | 1.65 | 0.92 | 0.28 |
| The worker's loop | 1.0 | 0.92 | 0.28 |
| The store's loop | 0.95 | 0.68 | 0.28 |
| Standbys | 1.05 | 0.68 | 0.3 |

That is 2.03, with the two largest gains resting only on a profile. **So the plan has no slack.** The reserves, in order, are link-time optimization in plain builds, a beat that lengthens for the small classes alone,
followers that apply several entries in one batch, and fewer rows for a message. A witness in place of a third copy would save 5% of the stores, and is not worth its risk.

**Pushes.** A shard's owner judges a pusher's events as the feed brings them, takes the badge from the counts that it holds, and sends without a read. Each room's notifications leave in order, as quickly as the gateway answers.
Cursors cost 7% of all commits today. In their place, each worker reports the position up to which it has pushed, and the log keeps all workers' positions in one entry every two seconds. A pusher that falls behind gets a cursor of its own, stored before that position passes it,
and goes on by today's path through the stores. The check for a redaction just before each call stays. What other servers are owed comes with the commit's parcel, and `ReadQueue` is only for catching up.

**Small writes.** A worker sends all of a beat's commands for one store as one call. Acknowledgements of to-device messages wait some seconds, and go as one commit for each partition. Receipts and markers keep their own stamps and replies.

**The worker's loop.** A parked poll is a row in its user, and no task: the socket, the parsed token, the shared request and a deadline. Each thread has one loop, which owns its connections.
For each packet of the feed it applies the bodies, lists the polls that they concern, renders each answer and writes it. Before the beat it reads the next requests and parks them.
One function says what has changed for a device, in place of today's three judgements. If all that it names is in memory, the loop renders it. Otherwise the same function's result goes to a task, which reads the rest.
The floor is 12 to 13 µs of kernel and 4 of rendering, and the budget is 45. A worker with one cache for each thread would need no locks, but a balancer reuses a connection for other users, and each room would be held many times.

**Typing and receipts** wake a poll at most 1 s after their commit, counted for each connection, so that those of different rooms share a response. In a direct chat they wake it at once.

**The store's loop.** A call's commands go to the leader's loop as one batch, with no task, channel or boxed closure for each, and their replies leave as one. The loop takes one view of the rows for the batch.
A room's memo keeps its parsed auth facts, which `Graph::send` uses for every event, so there is still one way to decide.

**Packets.** A command and its reply are four packets today if they travel alone. Batches, fewer responses and the end of one query for each commit all lower the count, which is reported beside the CPU.

## 5. One reading of health

Each node measures itself, and sends the reading with its heartbeat, and at once when it worsens.

| Part | Is |
|---|---|
| Delay | The mean time by which ready work was late, over the last 500 ms. Stalls count, so a follower or a standby shows its spell too |
| Busy | The share of the wall's time between waking and sleeping again. Time that the host takes counts, so a slow machine looks as full as it is |
| Disk, links | The slowest recent sync, and the round trip to its peers |

One pure function on the log's leader turns all readings into moves: swaps of shards, a group's preferred leader, and which relays to avoid. It books each move against the taker's spare room before it plans the next, which is what ends herds.
It moves nothing when most nodes are late, since that is an overload. A node gets work back one piece at a time, once it has been well for 5 s and for twice as long as after its last relapse.
The log's own group runs the same function on the readings in Raft's replies. A leader whose disk or links have failed still steps down by itself, since it may be unable to report.

**Reacting is not enough.** A delivery crosses seven machines, one in thirteen is in a spell, and a spell lasts about 22 s. If relief takes one second, 2.4% of deliveries meet a slow machine that has not been relieved (R).
So the p99 is decided within that second, and three things must hold in it.

| What | Why |
|---|---|
| Shards and leaders are dealt by each node's speed beforehand | Otherwise the slowest machine is full before any spell |
| The classes act at once | Messages are 23% of the commits. A store that has lost half of its core still carries them, if signals wait |
| A store asks through two relays, and a worker hears of its relay's delay in every packet | The log ignores repeats, so a slow relay costs a store nothing. A worker leaves one within 500 ms |

The weak point is a store. Its leadership is about half of its work, and a taker that is 60% busy has barely room for that. Three partitions for each store cost 38% more (M) under today's calls.
So a slow store first sends its reads to the other copies and puts off its merges, and two partitions for each store, with different successors, are tried after the store's loop is built.

## 6. What grows with 1,000 nodes

| What (R) | Bound |
|---|---|
| A stores' relay has 48 peers in each beat | It hands parcels to twelve at most, each for its own subtree |
| A workers' relay sends 27 MB/s, and standbys add to that | Relays are sized by bytes, at about eight workers each. A standby's parcels go in the same packets |
| A logout calls 500 workers | It calls the shard's holders |
| Starting makes 75,000 fetches of rosters | Workers take rosters from their relay, which takes them from the log once. Duties are dealt again only when the workers change |
| 180,000 connections between workers and stores | One for each pair and lane in use, opened when needed and closed when idle. That still grows with the workers, at about 90 KiB of a store for each (M) |

Commands stay direct. Sending them through the relays cost each write 23 ms and [gained nothing](routes-for-bodies-and-commands.md#commands), and on 1,000 machines the relays fill first.

After a power cut with a dead store, the operator can say once that no disk went back. The log then lets the partitions go on without a new epoch. It is a command and never a setting, since a standing one lost an acknowledged write.

Machines are borrowed for two questions. A few dozen show whether the gains hold where each peer has a price. 1,000 show whether the relays and the start hold. Each is asked only after one machine has stopped showing faults.

## What the new state meets

| It meets | The shard's cache and its copies | Rows by shard | The position up to which pushes are done |
|---|---|---|---|
| Forks | Takes the same deltas as today, also a user's own undone membership | Written by the code that writes standings today | Pushes follow the timeline, as today |
| Readers | Sync's own code reads it, on every holder | Hold no event | Judged with sync's visibility and ignored users |
| Removal | A redaction, a purge or a takedown reaches every holder through the feed. A snapshot holds no event's text | Go with the standing | Checked before each call |
| Credentials | A logout waits for every listed holder. Any other request passes the fence | The list of sessions changes in their commit | A pusher ends with its device |
| Retries | A snapshot is a read | No command of their own | It only rises within an era |
| Failures | A loss of history or a gap in the feed drops the cache, and its worker reports the shard cold. A snapshot names its era | Belong to the room in a split. A restore keeps them with it | After a restore, pushers go on from the new history. A partition without a majority holds back only its own pushers, by their cursors |
| Rehearsals | Reaches nothing outside | The same | Asks the outlet |
| Size | Today's bounds for a user and a worker, with standbys dropped first. Nothing grows with age | One row for each local membership | One for each worker |
| Upgrades | See below | Migrated after the finalize, and read only when that is done | Off until the finalize |
| Moves | Nothing to bring | Written by the same commands | Nothing to bring |

**Before the finalize** the map has no deal, and that is the only check of the format. Without a deal, shards are spread evenly by the workers' names, users are loaded one by one as visitors are, licences cover all shards, and every pusher takes the stores' path.
Those paths are needed afterwards too, so none is kept only for 0.5.0. A call from an old node has no context, and gets the class of its kind.

## Order of work

Parts that wait for nothing come first, and each lands by itself with its own measurement.

| Part | Crates | Needs |
|---|---|---|
| The context, the node and the queue | `base/budget`, `api/http` | Nothing. Its types land first, since every other part uses them |
| The shard's cache, snapshots and standbys | `sync/worker`: `cache`, `load`, `follow` | The deal's type |
| The worker's loop, and the wait of signals | `api/server`, `sync/worker`: `answer` | Nothing. It shares `User` with the cache, whose author decides its shape |
| The deal, health, handovers and the balancer | `log`, `base/replica`, `deploy`, `sim`, `fleet` | Nothing |
| Rows by shard, batches and the store's loop | `store/*` | Nothing |
| Push and federation from memory | `api/push`, `federation/sender` | The cache, for its second half |
| Licences by shard, relays and starting | `base/cluster`, `base/exchange` | The deal |

| If this is measured | Then |
|---|---|
| Standbys add over a tenth to the workers' CPU | A standby takes only the stubs of rooms that nobody polls there, and reads a room's tally with its first answer |
| The worker's loop leaves a response above 55 µs | The cost is cold memory and not tasks, and the next step is the layout of a user and a room |
| A takeover misses 2 s with warm standbys | Time the connecting apart, before touching the checks again |
| The rough p99 stays above 200 ms with one role's spells alone | That role needs a second path, as the stores' relays have, and not a quicker reaction |
