# Tuned values and corner cases at format 7

The design pages of the manual explain each mechanism, and leave its exact intervals and rarest cases to the code. This is the record of those as they stood while format 7 was being written. It uses the code's words, which [the glossary](../docs/glossary.md) explains.

## The cluster

### Timings

| What | Time |
|---|---|
| A read also asks a second replica | after 50 ms (500 ms in the bulk lane or for a batch of users), for at most about a tenth of reads |
| A call for a leader also asks a second node | after 300 ms, or 600 ms through relays, within the same share |
| A slow call asks a further node whatever that share | every 2 s |
| A batch of calls leaves without waiting for the last one's answer | after 8 ms. For the log, see the schedule |
| A node that answers not even pings is passed over | after 300 ms. While it answers only pings they get rarer, up to 1.7 s apart |
| A connection on which nothing is heard is closed | after 3 s |
| A group in which no node could answer is asked again | after 5 ms, rising to 50 ms. After 1.2 s the pause grows again, to 500 ms |
| A node greets its relays and its fellow replicas, to keep those connections open | every 5 to 10 s |
| A worker or relay with nothing to ask checks that it reaches the log | every 200 ms, all at the same moments |
| A worker with neither records nor answers refuses requests | after 1.5 s. One that is overloaded first runs through its waiting work ten times |
| A group's leader sends heartbeats to followers that get no entries | every 100 ms |
| A partition without writes goes *quiet*: one call between two nodes then stands in for all their groups' heartbeats. Failover is as quick, and the next write takes one more round trip | after 3 s |
| A partition of a busy cluster makes an entry | once a beat |
| Nodes send heartbeats, and relays pass them on | every 500 ms, and every 100 ms |
| The map shows a silent node as down | after 3 s |
| A write, read or append gives up | after 10 s, besides any wait at the gate |

A node's requests for a group that has no answer ask it one at a time, and all go on once one is answered.
Keep round trips between nodes under 75 ms, since longer ones count as congestion.

### Elections

A follower campaigns about 370 ms after it last heard its leader. A replica that sees terms follow each other quickly
waits longer, so that a group on starved machines has time to finish an election. It still votes for others.

| Recent terms | Silence before it campaigns |
|---|---|
| Up to 3, which covers a failover with a split vote and the handover back | As usual |
| 4 | 0.35 to 0.7 s |
| 5 | 0.7 to 1.4 s |
| 6 or more | 1.4 to 2.8 s |

Each second under a leader takes one term off the count. Until then, the loss of that leader can take longer than a
second to repair.

A leader whose quorum has not answered for 350 ms falls silent, so that another is elected. If its own timers have lately waited for the processor, it bears up to
2.1 s more, and holds its writes until the next answer.

An election waits for two syncs, the candidate's and a voter's, and the new leader's first entry for one or two more. A replica
takes no part in another campaign while its vote is being synced, so on slow disks these are added to the wait, and nothing else.

### Slow nodes

Every node measures itself over the last half second, and one rule moves work away from those that are *slow*.

| Its reading | Is |
|---|---|
| Delay | How long work that is ready waits for its turn, as the median of five tenths of a second. So one or two stalls count for nothing, however long |
| Links | The round trip to a majority of a group that it leads, without the time that calls take, in the same way |
| Disk | A round of writes, or a read whose thread is blocked, from 1 s. Any other wait for the rows counts from 5 s |
| Busy | The share of the time between waking and sleeping again. From a delay of 7 ms it is at least the share of its timers that are late. Time that the host takes away thus counts, and a slow machine looks as full as it is |

A node's *room* follows from how busy it is with the work that it has, now or over the last three seconds. A lead counts as four copies of a partition or two of the log, a relay's own work as two readers, and five shards that a worker holds as one that it owns.

| A node is | When | Work moves from it to a node that |
|---|---|---|
| *Late* | Its delay, links or disk take 50 ms | Waits a quarter as long and has room. Half as long is enough if the links are what differs |
| *Full* | It is 70% busy, with a delay of 15 ms | Does not rest, and with that work would be at most 80% busy, or less so by a tenth. This stops at 60%, and does not begin if most of the nodes concerned are slow |

Each move is booked against both nodes until their readings show it, so a node gives away only what it must, and spreads that.
A node that was slow *rests* until it has been well for 5 s, and twice as long after each relapse, up to 40 s. Meanwhile it counts as it was at its worst.
Work then returns to it by 15% of its time at once, and only while it would be at most 80% busy. A lead or a reader also returns from a node that is busier still, and never to one whose delay is over both 7 ms and the holder's.
A node in a slow spell therefore gets nothing back, although it looks well with little to do.

| Work | Is moved by | From the readings in |
|---|---|---|
| The lead of the log or a partition | That leader, to another voter. It returns to the node that the map prefers | The voters' reports |
| A worker's shards | The log's leader, to their warm standbys | Heartbeats, which a worker sends at once when it turns slow, and then every 250 ms |
| A line to a relay | Its reader, to one of its other sources. It looks again each second if none is better | Each packet of the exchange |

Only shards need the log, so a slow leader of the log holds up no other move. Before the finalize only late leaders give way.

A leader hands the lead back only to a node whose *probation* is over. That is a second in which the node has answered it without a gap of 300 ms, and has had room. It doubles each time that this leader hands that
node the lead, up to 64 s, and halves every ten minutes. So a node that keeps failing is soon left alone. A follower that is late waits 300 ms more before it campaigns.

The lead returns only to a replica that has applied all but the last 16 entries, since writes would wait for the rest.
A successor first calls a majority, and that round trip counts as its links. It also tries a sync. If that takes over 150 ms, it is
handed the lead only by a leader that must go, or waits a second itself, and has no other.

### Congestion

A machine that gets more packets than it can handle queues them in its kernel, and then seems dead. So both ends of a
connection measure its round trip, without the time that calls take, and send fewer, fuller packets when that grows.

| What | Value |
|---|---|
| The delay | The lesser of the last two round trips, less the connection's shortest (at most 50 ms), less 25 ms |
| The gap between two packets | 5 times the delay, up to 0.5 ms for each connection of the end that has more, and at most 600 ms. It ends after 3 s without a measurement |
| Sent without a gap | Pings and their answers, and a packet that has gathered 64 KiB |
| While a ping is unanswered | Nothing more is sent |
| A congested peer is pinged, and passed over | later by 10 times the delay, and by 15: at most 1.2 and 1.8 s |

Each pair of nodes has up to three connections each way, one for each lane.

| Lane | Carries | Held back |
|---|---|---|
| Urgent | Raft's heartbeats, votes and small appends; the exchange, and nodes' heartbeats | Never |
| Quick | Commands, queries and small bodies | Yes |
| Bulk | Large appends and bodies, snapshots, long pages of history | Yes |

A steady rate of `halyard_wire_held_packets_total` means that the node or its peers are overloaded, or too far apart.
Writes and deliveries then take longer by the gaps.

### The exchange

Each node keeps one line to a source: a relay, or a node of the log. Up it go asks, and down come their answers, the feed and
parcels. Any node can be a source to another, and a follower of the log passes its readers' asks to the leader.

| Subject | Behaviour |
|---|---|
| Rounds | The log's leader makes one round with its quorum for each ask of its own, and sends the feed with the answer. Asks leave by the schedule |
| Parcels | A body of up to 32 KiB goes up with its record. The store's relay hands it straight to each of the workers' twelve top relays that wants it, and further relays get it from their parents with the feed. Without relays, the store hands it to each worker. A worker wants those of the rooms and users that it follows, and a relay those that its readers want |
| Stubs | A relay sends a worker only the partition and hint of a commit that it does not want, in 6 bytes. Changes of membership or sessions, and commits for other servers, go whole to all |
| A missing parcel | A relay holds its feed back for up to 2 ms, since after a stall it may read a record before the parcel. Then the worker fetches the body, as it does for a moment after it has changed its relay, and takes whichever comes first. A packet takes 1 MiB of parcels, and a node keeps the newest 32 MiB |
| A slow or closed line | After 300 ms without an answer, or at once if it closes, the node tries its other sources, 40 ms apart. Spares and go-betweens follow 500 ms later. It moves to one that answers in half the time that its line has taken, and sends its unanswered asks again. If it waits for records to be ordered, these trials wait for the log's disks too |
| Coming back | A node that has moved tries its first choice every 5 s, and returns if that is well and has room |
| A slow reader | It gets no more of the feed while 4 MiB are unconfirmed. One that falls behind its source's 32 MiB of records reloads its users |

`cargo test --test simulation` runs the exchange for up to 1,000 nodes in one process, from a seed and in simulated time, with
delay, loss, cut links, slow disks, pauses and crashes. It checks every record, body and fence, and the bounds on writes and deliveries.
It also counts rounds and packets, and bounds the wait that the schedule adds.

### The schedule

The log's leader sets the period of the *beat*, and every packet of the feed carries it. Nodes share a clock for this, whatever their own say. Only
cost depends on it. There is nothing to configure, and the number of cores plays no part.

| Clients' writes a second, in the whole cluster | Period for one node | For 8 | For 20 or more |
|---|---|---|---|
| Up to 500 | None: everything leaves at once | None | None |
| 1,000 | None | None | 8 ms |
| 1,500 | None | 6 ms | 12 ms |
| 3,000 or more | None | 12 ms | 20 ms |
| The same, as the workers go from half to four fifths busy | None | Up to 20 ms | Up to 32 ms |

Of one device's writes, four a second count. So a hundred bots that send without pause bring about no beats. Polls and other reads do not count.

| Step | Happens |
|---|---|
| A worker that gives over 400 responses a second reads new requests | Shortly before the beat. The rest of a long request, and the first on a connection, are read at once |
| A partition's leader decides the commands that have come since its last entry | Just early enough to be done by the beat. Those that come later are decided at once, and so are all while deciding takes about half of the period, or waits for the disk |
| Partitions make their entries, and workers ask | On the beat |
| A store syncs its groups' entries; a store, a relay or the log's leader asks | Once all have come that came in the last four beats, or else at its *slot* |
| Workers answer | When the round's packet comes. A busy one sends up to 128 responses with one system call where `io_uring` is allowed, which by default it is not in containers |

Each of those *junctions* notes how long after the beat things reach it, and puts its slot where they wait least. So the schedule follows round trips and
syncs. An ask that misses a slot waits for the next beat's, and an entry that misses one is synced by itself.

| Case | Behaviour |
|---|---|
| Fewer than three records and fences are under way on a line | They do not wait |
| A device acknowledges to-device messages | Its worker gathers these for 2 s, and those for one partition share a commit. Without beats, each leaves at once |
| A poll parks | The worker's next ask is its fence. Without beats, that leaves within 10 ms |
| More than four asks of a node are unanswered | Its next waits 1 ms for each further one |

### Relays

Without relays every node talks to the log's leader. With them, the leader serves sixteen relays at most, and the log's own
nodes. The workers' relays form a tree in the order of their names: further ones hang below the first twelve, four to a parent. The
stores' further relays hang below their first four. A dead
relay keeps its place, so only its own readers move. A drained one gives its place up.

Stores use the last fifth of the relays, rounded down, and workers the others that are no parents. With fewer than five they
share them all. Within their zone, or without zones, nodes are dealt out in turn by the last number in their names, so call them `sync-1`, `sync-2` and so on.
A name without a number is hashed, which is less even. With zones, number the relays so that the zones take turns.

| A node's candidates | Asks | Turns to the log |
|---|---|---|
| One or two live relays | Those | If they fail or are slow |
| Three to twelve relays. These are all of a cluster's, or the top twelve for the relays just below them | Three, and three more if those fail | If those fail too |
| More | Three, and three more if it reaches none. A relay asks only the level above it | If those fail too, in a cluster of up to 88 nodes. More would overwhelm it, so then only the stand-ins do |

With more than twelve relays and 88 nodes, the first twelve workers by name are *stand-ins*. Any other worker or store that reaches
no relay goes through one of three of those. Bodies are then fetched from the stores, so start the relays again soon.

| Subject | Behaviour |
|---|---|
| Starting | A node has no map yet, and goes through the relays in its file's `[cluster.relays]`. If that is empty, it calls the log |
| Heartbeats that no relay takes | One goes to the log itself after 1 to 2 times 250 ms for each relay in the cluster, and at least 1 s. So a node with a wrong list still gets a map |
| The map | Travels as changes. A node that has missed more than 64 gets it whole |
| Large bodies | A relay keeps up to 256 MiB of them, compressed. One that reaches no replica says so after 300 ms, and its readers ask elsewhere |

### When a partition is split

| It is split when | And |
|---|---|
| It holds 16 GiB | |
| It holds 1 GiB, or has made 1,000 commits a second in each of the last five minutes | There are fewer than four partitions for each store, rounded up to a power of two. That is 64 for 12 stores |
| An operator asks | |

| Limit | Value |
|---|---|
| Splits at a time | One, and 2.5 s apart with up to 16 partitions. With more they come faster, down to about one a second. Each waits until every partition has a leader, and its own is not moving and has all its stores up, and those and the log have room. It also waits for that partition's migrations, and for its repairs after a loss |
| Partitions | 256 replicas for each store, and 4,096 partitions in all |
| One huge or busy room | It stays in one partition. That is split at most three times more than the partition with the most owners, unless an operator asks |

```sh
halyard admin split --to 64         # those with the most owners first
halyard admin split partition-3
halyard admin status --wait 600     # names the next split, and ends after the last
halyard admin split --cancel        # takes back those that have not begun
```

Leave `partitions` in the configuration as it was. It says how many the cluster began with.

### Failures

| Case | What happens |
|---|---|
| Any node crashes at any step | The split is finished, or made again by the next leader |
| A store was down, or comes back on an older disk | It makes its copy of the child as it catches up. If it is sent a snapshot of the parent instead, it is sent one of the child too. Either way it counts as the child's member |
| The parent moves before the log has ordered the split | The move does not end until then. So a store that may hold the child is not `drained`, and cannot be removed |
| Disks fill during a split | The stores finish it from their reserve. The log orders it once it has room |
| A store is dead, and another restarts | Each half goes on by itself. A child begins with its parent's last grant |
| A backup, or a moment of the archive | Holds the partitions of its position, and a restore has those |
| Forcing | The cluster gets the splits that the stores' disks have, whether the log has more, fewer or none |

| The parent's disks | The child's | Forcing |
|---|---|---|
| Are from before the split | Survive | Keeps both. The parent notes the split again, and its newer rows that the child has not shed are saved in `outvoted/` |
| Are from before the split | Are too | Gives the split up. If a later child survives, it splits the parent again, since numbers have no holes. Nothing that the parent's disks hold is lost |
| Went on without the split, after an earlier forcing or a restore | Return | Gives the child up |
| Have the split | Are all empty | Founds the child with its rows as of the split, or empty if the parent has shed those |
| Are all empty | Survive | Founds the parent in the same way, from its latest child that has not shed |
| Are of another history than another parent of that child | | Is refused |

A lone copy of a child that is given up is saved in `outvoted/`.

### What a push costs

An event writes nothing for push, and a node with no pushers does no work for an event. A node follows the users of its first 50,000 pushers in the cache that answers
syncs. It judges their events as the feed brings them, and takes the counts from there too. So a push usually reads no store.

| The stores are read for | When |
|---|---|
| The pusher itself | Once, and after each change |
| The names of the room and of the sender | Once for all of a node's pushers and syncs, and again when the room's state changes. Never with `event_id_only` |
| The power levels | For an event that mentions the room |
| A room's counts | If a call may be unread there. Once, if the user's own rules there do more than set it to mentions, or it has an unread mention |
| The events | If they are over 30 s or 256 commits old, came late, or are an invite. A node reads each page once for all its pushers, and keeps 64 MiB of them |
| All of that, for each push | For any further pushers, and until the finalize |

The pushers of one node and one partition that keep up share one stored position, their *mark*. The node moves it in one commit every 2 s while any of them
pushes, and once a minute while they only judge. A pusher that is 2 s behind, or goes to another node, leaves the mark in the same commit, and keeps a cursor of its own.

| A node works at once for | At most | Of which |
|---|---|---|
| Pushers' reads of the stores | 64, and 256 more for partitions that have none | 16 on one partition. A pusher that has to wait takes several events together |
| Pushers whose rules take over a few milliseconds to try | 16 | One of each account |
| The same, started again after about a tenth of a second of work | 4 more | One of each account |
| Calls to gateways | 512, and 128 more for URLs that have none | 256 to one URL |

A partition or a URL gets another place only while more are free than it holds, and one that comes free goes to whoever holds the fewest. So
it takes over 128 gateways that hang at once to hold up another.

## Recovery

### One member is dead

A is dead, and B restarts. B may have made a quorum with A that C knows nothing of, so it needs a word from outside its own disk. In each case it still catches up before it counts.

| Group | B goes on with | If |
|---|---|---|
| A partition | A *grant* from the log | The more recent of B's and C's Raft logs holds the last commit that the log has ordered. No other was acknowledged. The partition must have had a leader since the log last restarted whole |
| A log of three | A *pledge* that it left with C | It was stopped with SIGTERM, or A had been silent for 2 to 15 s. C must not have restarted while B was down, nor all the pledge's arbiters |
| A log of five | The word of three others | They are up. They may all have restarted, as after a power cut |

**A grant** starts a new *generation* of the partition, which is the upper half of its Raft terms. No token is reset.

1. B asks for it, naming the log's last commit and the Raft log that holds it. It asks at once if C runs without a leader, and otherwise after 2 s.
2. The log grants it if that commit is still the last, and orders nothing of an earlier generation from then on. A log that has restarted whole may be on
   snapshots, so it waits until a leader of the partition has proven it.
3. B and C enter the generation, and elect a leader that has the named Raft log.
4. A joins when it returns, with the rows that it has. If it had applied a commit that was never ordered, it saves its rows in `outvoted/` and copies theirs.

**A pledge** is B's promise to deal only with C. B gives C its term and last entry, and C keeps them in memory. From then on every quorum with B includes C, so C's
word covers all that B can forget. B takes the pledge back as soon as A answers, and deals with A only after that.
If B starts and neither has that entry, both are in doubt, as after a whole restart.

A pledge names up to three stores without the log role as its *arbiters*, and B starts on it only with the leave of one. They too keep their word in memory.

| | If all its arbiters run on | Without arbiters, as when three nodes have every role |
|---|---|---|
| B pledges once A has been silent for | 2 s. It is 15 s if B keeps A's pledge and an arbiter is on C's machine | 15 s, or 2 s if A's machine refuses connections |
| C dies before A is back | They release B, which goes on with A | The log waits for C |
| B gets SIGTERM, and either peer dies while it is down | B has left a spare with its other peer, and they let one of the two count | The log waits if the one that died had the pledge |

`crates/base/replica/src/recovery/` has both protocols and their invariants.

### What the model checker explores

`cargo test -p halyard-replica --lib model` gives a replica's real state machine every order of events in small groups, inside a sketch of Raft. It also shows the
fault that each safeguard prevents. It checks safety, and not that a group always comes back.

| Model | Has | Lacks |
|---|---|---|
| Starting | Three to five replicas, up to three restarts, one old disk at a time, a late message, pledges, grants, a log that forgets them or its commits, a change of members, a voter that missed a split, and forcing | Empty disks, and a second group |
| Founding | Two founders under a map that changes, reports taken at different moments, and a disk that is wiped or set aside | Restored rows, and forcing |
| Arbiters | Three pledges of one replica, with two keepers and two arbiters that restart and miss calls | Late messages, and Raft |
| Rivals | Any three of six disks from histories that parted, one swapped while the others run, and a log that is sure or not | Late messages, trimmed logs, a known loss, and grants or forcing |

Only tests of real nodes cover lost history's comparisons, epochs and forcing across splits.
[A seeded check](checking-repairs-at-random.md) mixes those.

## Rooms

### Tips and current state

A tip is an accepted event whose state no accepted descendant has taken in. Current state is the resolution of the states
at all tips, with auth chains that include each state's own events, as in Synapse.

A rejoin, after all local users had left, drops the old tips. If the state that it brings takes back a change that we knew
of, such as a ban, they stay and are resolved against it.

A local event cites every tip, up to 20. With more, it cites those that hold its auth events and then the newest.

A change of state of ours may soft-fail elsewhere if it crosses a change of the power levels, the join rules, the same membership or a local
user's. If it wins here and nothing cites it within ten seconds, an `org.matrix.dummy_event` does, in the name of a local member. Our clients do not see it. Another server's is shown like any event of an unknown type.

So does one when a room with other servers has had no event for 30 to 60 s (less, if a change of ours came just before), and its tips, up to 20, differ in state. Every server that gets it then
merges the same branches. In a room of more than four servers each Halyard does so only by chance, about four of them in every 30 s. If the fork was merged
meanwhile, our own tips are sent once more, in rooms of up to 32 other servers. So they are within 30 s after one of our users has changed
the state of such a room, if it has at least two, since Synapse drops an event whose parents it fails once to fetch.

To use another resolver, implement `halyard_graph::Resolver` and put it in the `Server` given to
`halyard_rooms::register`.

### Claimed state

Where an event's parents cannot be fetched, another server tells us the state before it. That may be a lie.

| | |
|---|---|
| It displaces nothing | It is resolved against the parents that we have, and then against the other tips. |
| It ends no tip | The tip before a gap ends when the missing parents arrive and give exactly the claimed state, or when a later event cites it. |
| It rejects nothing | An event that fails it gets no place. One that inherits it and fails is tried again with its own auth events and our tips resolved in, but for our users' memberships and the history visibility, or in a gap with those of its auth events whose keys the claim lacks, or that follow a membership in it other than a ban. |
| It waits for nobody | An event that soft-fails or is rejected on it keeps no place, unless an accepted event comes with it and builds on it. Whoever cites it later is asked for its history. |
| It admits nobody | The event soft-fails unless each of the memberships that it rests on, and that is new to us, passes current state. |
| It picks no readers | For the event and those built on it, a user's membership is the one that our current state had by the event's timestamp, unless the claimed one is a later value of ours. The history visibility is the stricter of the two. If the event comes without its content, the claim must admit the user too. This ends at our own next event, or once one tip is left. If only the claim admits a member who pages to the event, its author decides. |

A removal or a leave whose state is refused too *borrows* our current state. When its parents arrive, their state replaces
that loan, and the event and its descendants are judged again and get their readers anew. Until then they are read only by those whom both the loan and
our state at their timestamp admit.

An event that was accepted as an outlier is never rejected later. If it fails at its own place, it stays out of that state.

### Agreeing with Synapse

One event that we alone reject parts our room from everyone else's. So where the spec can be read in two ways, Halyard
decides as Synapse does, and `tests/run interop verdicts` checks it. The auth rules
that read state (`rules.rs`, `levels.rs`) and resolution (`resolver.rs`) are ours, because ruma's decide these otherwise:

| Case | Halyard |
|---|---|
| A level such as `kick` is added or removed | Only the written value must be within the sender's power, not the default |
| Join rules are absent, or name no rule | The room is joined by invite |
| Power levels or a ban name a user id outside the grammar | Accepted from other servers, if it has a colon (and in power levels the `@`). Our own users are refused |
| Before version 10, the first power levels hold something that is no level | Accepted, unless it is in `users`. It counts as absent, and they can never be changed |
| Power levels have a state key that is not empty | They set nothing, and are not compared with the room's |
| Power levels or a third-party invite were redacted | New events are judged by what is left. Resolution reads the original |
| `join_authorised_via_users_server` is in anything but a join | It needs no signature |
| `third_party_invite` is not an object | Redaction removes it |
| A type is unstable, such as `org.matrix.call.sdp_stream_metadata_changed` | It keeps its name, and has a level of its own |
| A timestamp is negative | It is resolved as it is, and shown as 0 |

These differences from Synapse 1.167.1 remain:

| Case | Synapse | Halyard |
|---|---|---|
| A redaction is soft-failed | Obeys it | Obeys it only for a message of its own sender's that we hold, so that a banned user erases nothing else |
| A knock cites an old or failed event, and so undoes others' state or lets someone in | Takes it | Soft-fails it, until a member's event cites it |
| Resolution prefers a forged join to the creator's own | Shows it | Shows clients the creator's own |
| A redaction with power names a rejected or absent event | Hides it | Shows it |
| An event follows a rejected one, or a tip lies over 20 deep behind | Keeps or drops tips by rules of its own | Keeps the tips defined above. Current state can differ until an event merges them |
| An event repeats a parent, or a redaction's target is a list | Fails to store it | Accepts it |
| An event is within 128 bytes of 64 KiB | May drop it, since it counts `unsigned` | Accepts it, and makes none so large |
| An event is over 64 KiB and has a wrong content hash | Keeps it redacted | Drops it |
| A `membership` is not a string | Stores the event as rejected | Drops it, so a child of it follows a gap |
| A soft-failed event enters current state | Hides it from `/event` | Serves it, as it does all state |
| An `m.room.aliases` event | Hides it | Shows it |
| Before version 6, an outsider sends `m.room.aliases` | Takes it | Soft-fails it, until a member's event cites it |
| `org.matrix.labels` is no list of different strings, or before version 6 an event holds an integer beyond 64 bits with a sign | Fails to store it, and drops what follows it | Accepts it, but gives its own users 400 |
| Before version 10, `events` or `notifications` in the power levels is no object, and was let in | Fails on most later events | Reads it as empty |

### What other servers get

A server may read the graph if the room's ACL allows it and it has a joined member in our current state. After its last
member has left that state, it may read only events that we held by then, starting from one at which it had a member.
If a merge undid its join, it may also read the state before the one event that it is sent for that, and start from any that we held earlier.
Messages at which it had no member then come without their content, unless they precede its join or are world-readable.
A repeated `send_join`, `send_leave` or `send_knock` is answered only while its event is current, and a knock only while
the room would still allow it.

A rejoin or a claimed state may bring a join, an invite, an unban, join rules or power levels that our earlier state would
not have led to, and resolution may let in a join or an invite that we had soft-failed. The messages held until then are *sealed*: only servers that had a joined or invited member in that
earlier state get them. Others, however they join later, get none by backfill, and must ask another server. If they ask for one as the parent of a later event, or by its id,
they get it without its content, unless it is world-readable. State is never sealed.

Events that history visibility hides from all its users are sent redacted. State that it may need is sent whole: auth events,
and any other unless a hidden event has replaced it. The state at an event is whole only if we accepted that event and the server may
see it. Before version 11, so is a redaction of something that it may hold.
One request walks at most 1,000 events. Missing events end where the asker's tips or its join have passed. A rejected event is given only by its id.

Our events go to every server with a joined member, and to the server of a user whom they remove. A server is also
sent up to 20 tips whose state lacks it, when it comes into current state or they change that state. The last 32 servers that joined through us are sent those that lack that join too. One that a merge puts out
is sent the kick or ban, or else the newest change of join rules, power levels or another's membership that came with the merge.
If none came, it is sent one event of the side that lacks it: the first that is as deep as its join, and a message without its content.
Before version 11 a redaction keeps its target. If that event's sender was no member at the join, or the user's own leave has won, an empty event of ours cites it, and is sent too.
If another server's kick or ban ends an invite of ours, we pass it to the invitee's.

## Federation

### When a key cannot be fetched

| The event comes | What happens |
|---|---|
| In a transaction | The transaction gets 503. After two minutes, or at once if the key's server answers without it, the event goes to the inbox and the rest go on |
| Behind other events | It gets its place, hidden and without effect, as does any event that it authorises. Once it is checked, all that follows it is judged again, and sync gets the deltas. A ban, a kick, encryption or a stricter history visibility holds meanwhile if a server vouches for it: one that lists it in `/state_ids`, and has a member who could have made it. It is then judged as that member's too, so it falls wherever their own would |
| In the state of a join | The join does without it, and it enters the state once it can be checked. Bans, the encryption and a history visibility other than `world_readable` hold meanwhile, on the host's word. Unchecked power levels give way to the last checked ones, and an event that cites them counts if both allow it. For these and the two settings the join first gets 503 for those two minutes |
| When a server joins through us | It gets the event, since it may have the key: if our own join was given it, or else if our tips descend from it and it passes at its place and in current state. It gets no restriction on our word alone, and no event in place of a checked one |
| In backfill | Likewise it is hidden, and is listed in its place once checked, which makes sync `limited` if a client may have read past it. History under an unchecked visibility is read only by those who were joined at it, unless that setting is current and holds as above |

### Missing parents

If events lack their parents, the sync node walks back with `get_missing_events` until it meets events that the room has, and the whole
branch joins that commit. A parent that no page holds is asked for by its id. The room takes other writes meanwhile. With no member left in a room, we still fetch for its other members'
servers, since a merge may undo our user's removal.

The walk may fail, reach a limit, or meet an event that may be an ancestor of our join and is dated before it. The node then fetches the state at that
point, and the timeline has a gap. That state is only a claim, and a server with no member in the room may make it
only for its own users' events. Events that may lie behind such a gap are committed first, so that what fills it can be listed after them.

| Case | Outcome |
|---|---|
| Missing parents past 50,000 events, 48 MiB or 60 s | The walk stops and state is fetched |
| A fetched state event without its content, where history is `joined` or `invited` | The whole state at the branch's newest events is fetched, and its copy is taken |
| State that is refused | The event that needs it is refused, and the state before its children is asked for. A kick or ban of our user, what comes with it and has a parent that we hold, and a leave of that server's own user borrow our own state |
| Auth events that are refused, in a branch that removes our user | Up to three other servers are asked |
| Over 50 gaps, or over 112 MiB with its branch | The events that need it are refused, except kicks and bans of our users past the 50 |
| A branch that changes what hundreds of our users may see | It is halved until each part's lists of readers fit 32 MiB, and the parts are committed oldest first |
| A fetch over 300 s, or from a server that is out of reach or answers 5xx | 503, unless only `get_missing_events` fails and the parents come singly. After two minutes of that, or of one fetch, the room's events go to the inbox |
| A branch over a quarter of the free space | The events that need it go to the inbox until there is space. Meanwhile each worker downloads it once an hour |
| Over 8 fetches at once from one server, on one node | The others wait |

### History

Joining or rejoining a room leaves a gap too. History says how gaps are filled.

`/messages` also asks the servers that wrote a page's events, for up to 5 s in all. An empty message or replaced setting that has no known redaction is
fetched again, if its sender has been joined ever since. Otherwise up to three servers with such a member are asked, if history was `invited` or `joined`, or we have rejoined since. An event that only its claimed state would show to the member is shown if its author gives the same membership.
An author that does not answer is asked again by the next request. State other than members that came without its content
since our join is asked of the next server that sends events, at most once an hour. An empty ACL is asked of each member's server that it refuses.

### Invites

An invite may show its room as signed events, as stripped ones in the form from before spec v1.16, or not at all. Up to 20
entries are read. One that is malformed, wrongly signed, over 64 KiB or over 100 levels deep is left out.

An invite to a room that we are in counts once it comes by transaction and passes the auth rules. Until then it waits
in the inbox. If our last member leaves first, as when the invite overtakes a kick, it is shown like any invite
from outside.

If our invite of a user outside the room is overtaken, or ends by an event that does not cite it, that user's server is sent a leave in
the inviter's name, which is no part of the room.

An invite from outside ends by a kick or ban that cites it, which the inviter's server wrote or sent. A knock ends by any server's, unless its host stands by it. The user's own knock or
rejection does not replace an invite that came during its handshake. The ACL of a room that we have left is not applied to invites.

Outside a room, an invite or a knock can also end, or come back, with no event. So we ask the inviter's server or the knock's host
for a leave's template, or another server that is in the room if that one has left. A refusal ends the membership here, unless that server denies ours altogether, and a template that cites one which we
hold shows that. The first question comes after 10 s, and each next after half the time that has passed, or ten minutes at most. That limit is a day once the membership has ended, or is a week old. They end seven days after the membership has.

### Sending

The commit that stores an event also queues it for other servers, so a crash loses neither without the other. Each destination is served by one
live sync node. If that node dies, another resumes where it had saved its progress, and repeats up to 3 s of traffic.

| Topic | Behaviour |
|---|---|
| Order | In order for each room and each user, at least once. One transaction is in flight to a server. Rooms take turns in it, however large one's backlog is. |
| Pace | Transactions to one server start 50 ms apart, unless more is waiting than fits in one. While a node sends to more than 125 servers at once, that grows by 0.4 ms for each, up to 500 ms. |
| Reads | What a commit queues comes to the senders with the feed, if it is under 32 KiB. A node reads a partition's queue only when it takes over, when a row has not come, for a server that is behind, and until the finalize. It reads one queue every 8 ms, so with many busy ones an event then waits for up to 250 ms. |
| A server that fails | It is retried after a quarter of the time that it has been failing (0.2 s to 10 min), or as soon as it calls us. Its backlog stays on disk, with a few MiB at most in memory. Servers that are owed the same events share one copy of them, and share their reads when they return together. |
| Setting aside | What a server has not taken in seven days leaves the queue. Each room's newest event, word of whose keys changed, the newest receipts and every to-device message are kept for good. They go ahead of the queue when the server is back, and it fetches the rest. |
| A refused payload | One that a server answers with 400 or 413, or ten times with 401 or a proxy's 400 or 413, while taking empty transactions, is set aside too. Any other failure counts once it has lasted three minutes. For an EDU, one such as 500 counts after 30 s, or at once while another payload is refused. Later ones pass it. It is offered again before each transaction for a minute, and then more and more seldom. |
| Strangers | A server whose keys we have never held is retried only while fewer than 128 such servers are failing on that node. Otherwise what it fails to take is set aside at once, and offered when it calls us, before our next transaction, and about every 10 min. |
| Fractions | The spec gives them no canonical form, so they are written as Python writes them, which is what Synapse checks. |
| Redactions | An event that is redacted while it is still owed goes out without its content, unless it must take effect there first: an ACL, power levels, encryption, a third-party invite, a redaction before room version 11, or a restricted join in version 8. A transaction that is under way, or whose events are under a second old, may still have it |
| An idle server | It is forgotten from memory within two minutes. |
| Typing | It is not queued, and is dropped if it cannot be sent. Receipts, to-device messages and key changes are queued. |

Among the metrics, a rising `payloads_dropped_total`, `gaps_total` or `key_failures_total` is
worth a look.

#### Device lists

A change of a user's devices goes to every server that shares a room with them, or whose invite they hold. Its `prev_id` names the change before it,
and one id that is never sent. So a server that caches the list fetches it again, and an update that arrives late does no harm.

| Case | Who is told |
|---|---|
| Our user joins a room, another server invites them to one that we know, or a merge brings their invite back | The room's servers get all their devices, except servers in the 32 rooms that the user joined last before it |
| We hear from another server that a server has joined | It gets the devices of every member whose keys changed since the last event of ours that its join follows |
| A server has fetched a list | It is told of the next change, even if it shares no room by then |
| A change may have overtaken that fetch | It is told again after 1, 4, 16 and 75 s, until it fetches again |
| The list that it fetched was empty | It is told once more after 4 s, or Synapse would not tell its clients |
| We have lost history | Every user's servers are told to fetch |

Synapse tells nobody of a user whom it takes to be out of the room. So our clients are told to ask again for a member whose removal arrives without effect,
or is merged away, again 45 s later, and once more when their server next writes. So they are for the members of a server that writes on a side which lacks our join.
They ask once for the members of a server that has up to eight and joins through a host again, since it may have taken their joins for failed.

### Batches

One odd, huge or slow entry of a batch costs only itself. That holds for key queries and claims, signatures, to-device messages and receipts, from clients and from servers.

| Entry | Outcome |
|---|---|
| A name that is no id | It is passed over, like an unknown user. An upload of signatures lists it under `failures` |
| A malformed value | A request gets 400. In another server's answer or EDU it is left out, as are a device's keys if they are over 64 KiB or 100 levels |
| A device whose id is empty | It is listed, and is sent its messages |
| A user whose keys fail their server's answer, or take it over 16 MiB | If the server answers for nobody, it is listed under `failures`. Otherwise it is asked again in up to 64 parts, and only that user is missing |
| A silent server | A request asks 256 servers at once. A silent one gives up its place after its share of the client's `timeout`, if others would otherwise not be asked |
| Another server's user whose localpart is empty, or is not printable ASCII | They appear in room events only. Their EDUs are ignored, and no client is told their keys or sent their id elsewhere |
