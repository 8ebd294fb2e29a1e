# Journal

One entry for each design decision: the problem, the options with their numbers, the wrong guesses, and the choice. An entry
is true of the build that it was written for. [The docs](../docs/architecture.md) describe today's, and this index says what
became of each decision.

## The log and the cluster

| Entry | Decision | Today |
|---|---|---|
| [Warm shards, one queue and one reading of health](warm-shards-one-queue-one-reading.md) | One design for takeovers, half the CPU, uneven machines and 1,000 nodes | Mostly built |
| [The deal in the map](the-deal-in-the-map.md) | Each shard has an owner and a standby in the replicated map, and balancers follow that | Stands |
| [Standbys copy from memory](standbys-copy-from-memory.md) | A standby asks the owner for its users, users without a request doze, and a licence covers only some shards | Stands |
| [Where a takeover spends its time](where-a-takeover-spends-its-time.md) | The workers' CPU is the largest part, and rosters come from a warm worker | Stands |
| [Why a later zone's loss is slower](a-later-zone-is-slower.md) | The first zone's shards had not gone home, so they now return within seconds | Stands |
| [A returning worker copies its users again](a-returning-worker-copies-again.md) | After a long pause or cut it forgets its users, and fetches none of the bodies that it missed | Stands |
| [A crowd's reads in batches](a-crowds-reads-in-batches.md) | Returning devices' reads share one call for each partition, and are not refused | Stands |
| [A cheaper load](a-cheaper-load.md) | Stores keep rooms' totals, and reads ahead give way to returning devices | Stands |
| [Devices first, after a restart](devices-first-after-a-restart.md) | Messages wait while a crowd of returning devices is loaded, and quiet rooms' counts are packed | **In part.** [Admission by the cluster's room](admission-by-the-clusters-room.md) replaced the wait |
| [Admission by the cluster's room](admission-by-the-clusters-room.md) | The log's leader counts full nodes, and each worker steers its rate of messages by that count | Stands |
| [Acknowledgements travel in the feed](acknowledgements-in-the-feed.md) | Every worker hears what to-device messages a store has deleted, and nothing is gathered | Stands |
| [One reading, and one rule that moves work](one-reading-one-rule.md) | Leads, shards and readers leave a slow node for one with room, and return after its spell | Stands |
| [A move has a price](a-move-has-a-price.md) | Shards and leads move only for slowness that lasts, at the pace of their takers, and shards go home | Stands. It misses its goal |
| [Loops that come to rest](loops-that-come-to-rest.md) | A node that gave work back counts as full with that much, and followers know what the dealer knows | Stands |
| [A flooded room, and full machines](floods-and-full-machines.md) | A room's own line refuses by time. Why uneven machines at 80% and the return from an overload miss their goals | Stands |
| [Patience that adapts](patience-that-adapts.md) | We time elections ourselves, and wait longer while a whole group is slow | Stands |
| [What grows with the nodes](what-grows-with-the-nodes.md) | Twelve relays take parcels sideways, a parent has three children, and starting nodes ask few others | Stands |
| [One thin log](one-thin-log.md) | One log orders thin records, and partitions hold the bodies | Stands |
| [Pushing bodies through one exchange](pushing-bodies-through-one-exchange.md) | Appends, fences, the feed and bodies share one line towards the log | Stands |
| [Asks climb in a wave](asks-climb-in-a-wave.md) | Behind relays, one packet each way for each round of the log | **Replaced** by [one schedule](one-schedule.md) |
| [What a small machine pays for](what-a-small-machine-pays-for.md) | Work in bursts, and talk to few peers | Stands |
| [Routes for bodies and commands](routes-for-bodies-and-commands.md) | Bodies go through the relays, and commands straight to the stores | Stands |
| [Gathering in one process](gathering-in-one-process.md) | A log with one reader does not gather | Stands |
| [Trials and slow disks](trials-and-slow-disks.md) | How a node tries other sources when its line is slow | Stands |
| [How bodies reach workers](how-bodies-reach-workers.md) | Workers fetch bodies, and small ones of large rooms ride in the log | **Replaced** by [the exchange]. Only large or missing bodies are fetched |
| [One packet for each feed packet](one-packet-for-each-feed-packet.md) | The feed sets a cadence for the whole tree | **Replaced** by [the exchange] |
| [How long batches wait](how-long-batches-wait.md) | A batcher at each hop, overlapping after 8 ms | **Replaced** towards the log by [the exchange]. Stands for calls to stores |
| [The feed](the-feed.md) | Readers pull records, from a tail in memory, through a tree of relays | **In part.** The tail and the tree stand. [The exchange] pushes, and has twelve relays at the top |
| [A crowd at the log](a-crowd-at-the-log.md) | Nodes start through relays, the map travels as changes, and elections back off | Stands, with twelve top relays for four |
| [Dealing out relays](dealing-out-relays.md) | By the number in a node's name | Stands. Stores now have a fifth of the relays to themselves |
| [Calls between nodes](calls-between-nodes.md) | Calls share packets, and pings tell slow from dead | Stands, corrected by the next |
| [One copy of the code that carries a call](one-copy-of-the-call-path.md) | Erasing the types of messages shortens every build | Stands |
| [Congestion control](congestion-control.md) | A gap between packets that follows the queueing delay | Stands. [What an entry costs](what-an-entry-costs.md#gaps-between-packets) bounds the gap |
| [Finding the node that answers](finding-the-node-that-answers.md) | One routine retries and hedges every call | **In part.** Appends, fences and the feed now go by [the exchange] |
| [Going round a broken link](going-round-a-broken-link.md) | Any node passes on a call | Stands |
| [Placing replicas](placing-replicas.md) | How replicas are rebuilt and evened out | **In part.** [Zones](zones.md) changed the plan and the wait |
| [Dealing shards by load](dealing-shards-by-load.md) | A map of shards follows how busy workers are | **Replaced** by [the deal in the map](the-deal-in-the-map.md) |
| [Dealing shards by delay](dealing-shards-by-delay.md) | Shards leave a worker that stays late, on a budget | **Replaced** by [the deal in the map](the-deal-in-the-map.md) |
| [One layout for local clusters](one-layout-for-local-clusters.md) | `serve`, `cluster up` and real clusters share one configuration | Stands |
| [Watching without shared clocks](watching-without-shared-clocks.md) | Each latency is timed on one node | Stands |
| [Dealing by delay, and by time busy](dealing-by-delay-and-time-busy.md) | A worker that is well again gets its shards back | **Replaced** by [the deal in the map](the-deal-in-the-map.md) |
| [Zones](zones.md) | Groups are spread over zones, in trios, by bytes and load | Stands |
| [Two releases in one cluster](two-releases-in-one-cluster.md) | Greetings carry the cluster's format, and the founding secret stays as a name | Stands |
| [One schedule](one-schedule.md) | One beat for entries, syncs and asks, a standing fence, and parcels only where wanted | Stands |
| [Pacing by writers](pacing-by-writers.md) | The period follows the devices that write, and the number of nodes | Stands |
| [The log's followers feed the relays](followers-feed-the-relays.md) | A follower's hub passes the leader's feed on, and readers stay with a source that waits for the log | Stands |
| [A shorter way on real round trips](a-shorter-way-on-real-round-trips.md) | Far workers read at once, stores' relays ask the leader themselves, and a round waits only for commits | Stands |
| [Stubs, and three hops for a body](stubs-and-three-hops.md) | Bodies go from relay to relay, and a worker gets a stub for a commit that it does not want | Stands |
| [A dealer that holds back](a-dealer-that-holds-back.md) | No shard moves during a restart, or after a spell that passes | Stands |
| [Rosters in the log](rosters-in-the-log.md) | A partition with no copy up stops nobody else | Stands |
| [One balancer, which spares the slow](one-balancer.md) | A worker that is only slow is not marked down | Stands |

[the exchange]: pushing-bodies-through-one-exchange.md

## Replicas, disks and recovery

| Entry | Decision | Today |
|---|---|---|
| [A rehearsal's identity](a-rehearsals-identity.md) | A rehearsal and the server refuse each other's connections, whatever their addresses | Stands |
| [Leading a group](leading-a-group.md) | Election timing and handing over | Stands, with the heartbeats of the next |
| [What an entry costs](what-an-entry-costs.md) | Fewer Raft entries on a busy node, and one timer for all its replicas | **In part.** The next replaced how syncs are shared |
| [One sync for each beat](one-sync-for-each-beat.md) | A beat that all stores share, reads that no flush holds up, and the shipped build | **In part.** [One schedule](one-schedule.md) replaced the beat |
| [Limping nodes](limping-nodes.md) | A leader that runs late hands over | **Replaced** by [one reading](one-reading-one-rule.md) |
| [One disk for many groups](one-disk-for-many-groups.md) | One database and one writing thread | **In part.** It stands for Raft's logs. The next replaced it for rows |
| [Rows without a journal](rows-without-a-journal.md) | A tree for each group's rows, recovered from its Raft log | Stands. [The cost of a commit](the-cost-of-a-commit.md) changed its buffer and merges |
| [Surviving an old disk](surviving-an-old-disk.md) | A starting replica asks its peers before it votes | Stands |
| [Auditing partitions against the log](auditing-partitions-against-the-log.md) | A group whose disks all went back refuses | Stands |
| [Noticing a rolled-back log](noticing-a-rolled-back-log.md) | A token names its era | Stands |
| [Forcing recovery](forcing-recovery.md) | Seal the log, and go on in a new generation and epoch | Stands |
| [A backup at one position](a-backup-at-one-position.md) | Writes are held briefly while all partitions reach it | Stands |
| [The log as a witness](the-log-as-a-witness.md) | Commits carry a running hash, a majority outvotes a rival, and restores have lineages | Stands |
| [Checking recovery with a model](checking-recovery-with-a-model.md) | A replica's start is one state machine, which a model checker explores | Stands |
| [Erasure by replacing files](erasure-by-replacing-files.md) | Every file is replaced on a stored schedule | Stands |
| [One record says that history may be lost](one-record-of-lost-history.md) | Restores, forcing and rollbacks write one record, which starts the same repairs | Stands |
| [Going on with one machine dead](going-on-with-one-dead.md) | The log grants partitions a new generation, and its own replicas leave pledges | Stands |
| [The operator's word after a power cut](the-operators-word-after-a-power-cut.md) | One command, kept in the memory of the log's leader, stands in for a dead store | Stands |
| [Judging leaders by progress](judging-leaders-by-progress.md) | One figure for timer, links and disk, and a probation | **In part.** The probation stands, and [one reading](one-reading-one-rule.md) replaced the figure |
| [The archive, and copies made of files](the-archive.md) | Raft entries after a daily base of files. Rebuilds copy files too | Stands, but for who may write to it |
| [Which cluster is the server](which-cluster-is-the-server.md) | A restored or copied cluster at other addresses reaches nothing outside | Stands |
| [A folder at a new address](a-folder-at-a-new-address.md) | The operator says whether a node has moved or is a copy | Stands |
| [A snapshot over a shorter tail](a-snapshot-over-a-shorter-tail.md) | A snapshot that `openraft` 0.10.2 would install wrongly is declined | Stands |
| [Quiet groups, and an idle node's wake-ups](quiet-groups.md) | Idle groups share one roll call for each pair of nodes | Stands |
| [Leaders whose commands queue](leaders-whose-commands-queue.md) | Such a leader hands over to a peer that does better | **Replaced** by [one reading](one-reading-one-rule.md) |
| [Starved leaders](starved-leaders.md) | A leader that is short of CPU waits for late answers | Stands |
| [Amending a restore](amending-a-restore.md) | What a restore keeps of later times | Replaced for access by the next |
| [One rule for restores](one-rule-for-restores.md) | A restore copies access whole, and closes what histories disagree on | Stands |
| [What a witness knows](what-a-witness-knows.md) | An archive vouches for later logouts only up to its last whole point, and no evidence is never "no lag" | Stands |
| [Unsafe defaults](unsafe-defaults.md) | Each default that could let someone in, leak or lose data, and what became of it | Stands |
| [Refusing a cluster that is too old](refusing-a-cluster-that-is-too-old.md) | A node greets the others before it opens an older folder | Stands |

## Writes and stores

| Entry | Decision | Today |
|---|---|---|
| [Refused means not done](refused-means-not-done.md) | Each request counts its writes, and gets 503 if it is refused after one | Stands |
| [Taking an account back](taking-an-account-back.md) | A new password that signs devices out also ends email addresses | Stands |
| [Discarded keys are hidden by their commits](discarded-keys-are-hidden-by-their-commits.md) | A device's end hides its one-time keys at once, and a job deletes them | Stands |
| [Resending a profile](resending-a-profile.md) | After an undone kick or a loss, its stamp and date decide | Stands |
| [When a device was last seen](when-a-device-was-last-seen.md) | Workers remember, and tell the stores about twice a day | Stands |
| [Deciding ahead of replication](deciding-ahead-of-replication.md) | A command is decided on top of pending ones | Stands |
| [The write path](the-write-path.md) | The steps that made writes cheaper | Stands. The next has the later work and figures |
| [The cost of a commit](the-cost-of-a-commit.md) | Cheaper rows, and signing only for other servers | Stands |
| [Large commits in pieces](large-commits-in-pieces.md) | A large commit does not stall its partition | Stands |
| [Confirming a sender's token](confirming-a-senders-token.md) | Behind relays, ask the account's leader and not the fence | **Replaced** by the next, and then by [licences](no-fence-before-a-message.md) |
| [A write asks no store](a-write-asks-no-store.md) | After the fence, the worker's memory answers | Stands. The next extends it to users who do not sync |
| [Reading shards ahead](reading-shards-ahead.md) | A worker holds its shards' sessions and joined rooms | Stands |
| [Rows by shard, and counts at once](rows-by-shard-and-counts-at-once.md) | A table that is ordered by shard replaces a scan of all users, and one load counts every room | Stands |
| [Late writes](late-writes.md) | Stamps keep a user's writes to a key in order | Stands |
| [The last late writes](the-last-late-writes.md) | The same for the graph, and for writes through other servers | Stands |
| [Rows as of a position](rows-as-of-a-position.md) | Each row is stamped with its commit | Stands |
| [Positions ride along](positions-ride-along.md) | A read carries the positions that its partition has not recorded | Stands |
| [Taking commits back](taking-commits-back.md) | Plain tables are read as of a position too | Stands |
| [Account retries and reads](account-retries-and-reads.md) | What a repeat means for keys, to-device messages and imports | **In part.** [Taking commits back](taking-commits-back.md) replaced its reads of the newest rows |
| [Key changes reach rooms through jobs](key-changes-reach-rooms-through-jobs.md) | A commit in each encrypted room | Stands |
| [Joining in bulk](joining-in-bulk.md) | Many local joins in one commit | Stands. [Making a world](making-a-world.md) has today's batches |
| [Locking an account](locking-an-account.md) | A lock keeps devices and keys | Stands |
| [Formats that evolve](formats-that-evolve.md) | Structs gain fields at their end, the map holds the cluster's format, and leaders migrate old rows once | Stands |
| [Imports that do not guess](imports-that-do-not-guess.md) | A line with two readings is refused, and tokens repeat only for the caller's secret | Stands |
| [Splitting a partition while it serves](splitting-partitions.md) | One commit, at which each replica links its files into a child | Stands |
| [Storing content once](content-once.md) | A node is packed if it rebuilds to its signed bytes | Stands |
| [Reads that wait for the disk](reads-that-wait.md) | Commands leave the async threads while reads wait for the disk | Stands |
| [No fence before a message](no-fence-before-a-message.md) | Workers hold licences, and a logout has each catch up or bars it | Stands |
| [A store's flat profile](a-flat-profile.md) | Commands leave at once, every entry waits for the beat, and buffers grow with their trees | Stands |
| [A beat's commands in one burst](a-beats-commands-in-one-burst.md) | A leader decides just before the beat, commands have no tasks, and silent ones share a commit | Stands |
| [Purging up to a floor](purging-up-to-a-floor.md) | What a purge deletes, and how sync learns of it | Stands |
| [Moving in from Synapse](moving-in-from-synapse.md) | How Synapse's rooms and sessions come in | Stands |
| [Nodes with cores to spare](cores-to-spare.md) | A node with cores to spare holds nothing back | Stands |
| [What is left of a commit](what-is-left-of-a-commit.md) | Positions are found by bisection, and repeated lookups are kept | Stands |
| [Timing each interface](timing-each-interface.md) | A reader who keeps paging back gets several pages for one fetch of state | Stands |
| [A profile-guided build](a-guided-build.md) | The package is built twice, and trained on a workload of its own | Stands |

## Sync

| Entry | Decision | Today |
|---|---|---|
| [What clients keep](what-clients-keep.md) | Answers that are right for clients which only merge | Stands, extended by the next |
| [Every change reaches the device](every-change-reaches-the-device.md) | Device lists, invites, redactions and typing between any two tokens | Stands |
| [Counting unread events](counting-unread-events.md) | No row for each member | **In part.** The tally and the marks stand. [Sets](push-rules-on-sets-of-events.md) replace the scans |
| [A connection in its `pos`](a-connection-in-its-pos.md) | No server stores a sliding sync connection | Stands |
| [Answers wait for their own bodies](answers-wait-for-their-own-bodies.md) | A missing body holds back only its users | Stands |
| [Parking polls outside `hyper`](parking-polls-outside-hyper.md) | A parked poll holds no buffers | Stands |
| [Parking without a fence](parking-without-a-fence.md) | A poll parks first, and needs a fence only to answer | Stands |
| [Letting typing wait](letting-typing-wait.md) | In larger rooms, typing and receipts wait 500 ms for a message | **In part.** [A burst in one loop](a-burst-in-one-loop.md) replaced the wait, and [A write asks no store](a-write-asks-no-store.md) removed its reads |
| [What a worker shares](what-a-worker-shares.md) | Reads and renderings serve many responses | Stands, extended by the next |
| [Sharing reads between tokens](sharing-reads-between-tokens.md) | Different old tokens share reads | Stands |
| [Cold loads](cold-loads.md) | Rosters, and batched loads of users | Stands |
| [Catching up after a restart](catching-up-after-a-restart.md) | 64 catch-ups at a time, and 4,096 writes in a cluster | **In part.** [Admitting by delay](admitting-by-delay.md) replaced the cap on writes |
| [Devices that change workers](devices-that-change-workers.md) | Stand-ins by hash, a slow return, and batches that shrink | Stands |
| [What a worker does for others](what-a-worker-does-for-others.md) | One user's trouble does not hold up the rest | Stands |
| [Where a delivery spends its time](where-a-delivery-spends-its-time.md) | The steps that made a response cheaper | Stands |
| [Answering in bursts](answering-in-bursts.md) | A busy core writes to clients when the feed comes, and long polls end apart | **In part.** [One schedule](one-schedule.md) replaced the hold |
| [Push rules on sets of events](push-rules-on-sets-of-events.md) | An event is described once, and a count tries the member's rules on sets of numbers | Stands |
| [Typists are checked as changes arrive](typists-are-checked-as-changes-arrive.md) | A device that keeps up needs no store, however old a notice is | Stands |
| [Parameters without effect](parameters-without-effect.md) | What the spec asks of each, and why `state.limit` is ignored | Stands |
| [A short way to answer](a-short-way-to-answer.md) | A device that keeps up is answered from what is already rendered | Stands |
| [One thread for a short burst](one-thread-for-a-short-burst.md) | Other threads are woken only for over 4 ms of work | Stands |
| [A burst in one loop](a-burst-in-one-loop.md) | A parked poll is a row, and typing waits a second for each user | Stands |
| [A worker's cost by the beat](a-workers-cost-by-the-beat.md) | A full beat at less load, and signals, pushes and transactions that gather. Ten changes timed in one play | Stands |
| [Picking up requests, and sending in batches](pickups-and-batches.md) | A busy worker reads requests twice a beat, and sends a burst with one call | Stands |
| [What a returning device costs](a-returning-device.md) | A returning device's quiet rooms are counted later | Stands |
| [A worker under a crowd](a-worker-under-a-crowd.md) | Health checks come first, and nobody is loaded in vain | Stands |
| [Two dialects of sliding sync](two-dialects-of-sliding-sync.md) | One engine serves both | Stands |
| [A list of sticky events](a-list-of-sticky-events.md) | The room's totals say when no read is needed | Stands |
| [A tail for each reader](a-tail-for-each-reader.md) | `age` and `membership` follow a rendering that all share | Stands |
| [Skipping lulls](skipping-lulls.md) | The search for `bump_stamp` never gives up, and a message writes nothing for it | Stands |

## Rooms and federation

| Entry | Decision | Today |
|---|---|---|
| [The tips from before a rejoin](tips-from-before-a-rejoin.md) | They are not resolved, and are cited only where that changes nothing | Stands |
| [States that skip](states-that-skip.md) | A given state gets no more than the branch from before its skip | Stands |
| [An event's place decides nothing else](place-decides-nothing-else.md) | Where a late event is listed decides neither who reads it nor when it is purged | Stands |
| [Asking whether a server knows of us](asking-whether-a-server-knows-of-us.md) | We ask for a leave template until it does, and then fetch its users' devices again | Stands |
| [Resolution costs what differs](resolution-costs-what-differs.md) | Resolve only the keys and auth chains that differ | Stands. The next replaced the call to ruma |
| [Agreeing with Synapse](agreeing-with-synapse.md) | Auth rules and a resolver of our own | Stands |
| [Judging a branch in one commit](judging-a-branch-in-one-commit.md) | Soft failure inside a large batch | Stands. Its estimate is now [used only where it is exact](an-exact-estimate.md) |
| [An exact estimate](an-exact-estimate.md) | A large batch skips a resolution only where that cannot change a verdict | Stands |
| [Redactions that cross](redactions-that-cross.md) | A redaction is judged by what its target knew | Stands |
| [Fetching a branch](fetching-a-branch.md) | The sync node walks back, and fetches state where it cannot | Stands. That state is now only [a claim](claimed-state.md) |
| [Claimed state](claimed-state.md) | No server's word is taken for a room's state | Stands |
| [What a departed server reads](what-a-departed-server-reads.md) | Only what we held when it left | Stands |
| [Filling gaps in a timeline](filling-gaps-in-a-timeline.md) | Paging back fetches into any gap | Gaps stand. Their order and fetching are [replaced](placing-late-events.md) |
| [Placing late events](placing-late-events.md) | A late event goes before the earliest deeper hole, and an errand fills holes | Stands |
| [Passing holes](passing-holes.md) | A hole is a barrier until it is made passable, and a count in the totals tells sync of late events | Stands |
| [Hiding a shut-out server's messages](hiding-shut-out-messages.md) | They are stored whole, with one mark that every reader obeys | Stands |
| [No news around a hole](no-news-around-a-hole.md) | What a hole may lead to is never listed in that hole's commit | Stands |
| [Invites that overtake](invites-that-overtake.md) | An early invite is held | Stands |
| [An inbox without clocks](an-inbox-without-clocks.md) | What gets 200 is stored with what it awaits, and a handshake is a numbered row | Stands |
| [One queue for all peers](one-queue-for-all-peers.md) | One row for each commit, and a cursor for each server | Stands |
| [Erased accounts](erased-accounts.md) | One row in each room says from where a user's events are redacted for newcomers | Stands |
| [Searching public rooms for people](searching-public-rooms-for-people.md) | Each partition indexes its open rooms' members by the starts of their words | Stands |
| [An event that waits for its key is a hidden node](events-that-wait-for-a-key-are-nodes.md) | It has no effect, and its descendants are judged again when the key comes | Stands |
| [Asking for missed events without end](asking-for-missed-events.md) | An old errand sleeps but for an hour a day | Stands |
| [Old room versions](old-room-versions.md) | Events stay canonical text, and the first event under an id stays | Stands |
| [Whose answer it is](whose-answer-is-it.md) | A reply counts only in the spec's form, and any other is an outage | Stands |
| [One entry of a batch](one-entry-of-a-batch.md) | Batches are decoded entry by entry, and a failing one is asked for in parts | Stands |
| [Thousands of servers in one room](thousands-of-servers.md) | Shared catch-up reads, and a pace that follows the number of busy servers | Stands |
| [Limits of federation, revisited](limits-of-federation-revisited.md) | Which were narrowed, and why the others stand |

## Limits, media and push

| Entry | Decision | Today |
|---|---|---|
| [Stored JSON stays text](stored-json-stays-text.md) | Stored JSON is read in parts and embedded as text, and never parsed whole | Stands |
| [One budget of open files](one-budget-of-open-files.md) | The disk, clients and outgoing requests share one count of files | Stands |
| [Refusing push rules beyond the quota](refusing-rules-beyond-the-quota.md) | An edit may not ask for more than the quota, or than before | Stands |
| [A budget for request bodies](a-budget-for-request-bodies.md) | All large bodies share one budget | Stands |
| [A budget for answers](a-budget-for-answers.md) | So do large answers | Stands |
| [Admitting by delay](admitting-by-delay.md) | Gates follow queueing delay, with fair shares | **In part.** [Shedding overload](shedding-overload.md) changed its targets and delays |
| [Shedding overload](shedding-overload.md) | Retries are spread, workers refuse for a full partition, and reads give way | **In part.** [One queue](one-queue-by-own-delay.md) replaced its gates |
| [What grows with age](what-grows-with-age.md) | Caches fill slowly, and no leak was found | Stands |
| [Files beside the cluster](files-beside-the-cluster.md) | Media is in a folder or a bucket | Stands |
| [Busy neighbours, at two sizes](neighbours-at-two-sizes.md) | A case for each, and a transaction's events go to their room without a read | Stands |
| [Small things for staff](small-things-for-staff.md) | Finding everyone, default rooms, profile fields and dates keep no row for a message | Stands |
| [Presence](presence.md) | Each worker has the whole table, which is merged along a tree outside the log | **In part.** [Presence from memberships](presence-from-memberships.md) replaced who sees whom |
| [Presence from memberships](presence-from-memberships.md) | Each answer compares the rooms' members at its position with those at its token's | Stands |
| [Link previews](link-previews.md) | The guard is in the resolver, and only a small picture is stored | Stands |
| [Mail that stores nothing](mail-that-stores-nothing.md) | An address has two rows that must agree, and a link is a sealed grant | Stands |
| [Answers for operators](answers-for-operators.md) | Notices, `whois`, sizes and health are sampled or remembered off a message's path | Stands |
| [Tokens that name nobody](tokens-that-name-nobody.md) | The tokens of Matrix Authentication Service are linked to their users, and learnt in the router | Stands |
| [Push](push.md) | A cursor for each pusher, off a message's path | **In part.** It is the path for backlogs. [The usual one](pushing-from-memory.md) reads no store |
| [Pushing from memory](pushing-from-memory.md) | The worker's cache chooses and counts, one mark stands for many cursors, and queued rows come with the feed | Stands |
| [An index beside the rows](an-index-beside-the-rows.md) | Each store derives an index for searches, and reads what that lacks from the rows | Stands |
| [Checking an index as it is read](checking-an-index-as-it-is-read.md) | A search checks what it reads, and a damaged index is built again | Stands |
| [Finding a date](finding-a-date.md) | A jump finds the closest event although dates do not rise along a timeline | Stands |
| [Badges, and giving up without a clock](badges-and-giving-up.md) | A pusher keeps each room's share of the badge, and adds up its pauses | Stands |
| [Delays that end with the overload](delays-that-end-with-the-overload.md) | Short delays in a brief stall, and a cap while devices return | Stands |
| [Bounding what one account can cost](bounding-one-account.md) | A quota, streamed contents and thinned memberships | Stands |
| [One background runner](one-background-runner.md) | Pushers, errands and the sender share one runner | Stands |
| [A queue for each bridge](a-queue-for-each-bridge.md) | Each commit queues a pointer for each bridge that wants it | Stands |
| [Sign-on without state](sign-on-without-state.md) | Tokens, clients and pages are sealed, so a refresh changes no session | Stands |
| [A provider's refusal](a-providers-refusal.md) | A refusal counts if it names the token or outlasts another's renewal, and `offline_access` must be set | Stands |
| [Waiting out a crowd](waiting-out-a-crowd.md) | Gates are patient while devices return | **Replaced** by [one queue](one-queue-by-own-delay.md) |
| [One queue, by the node's own delay](one-queue-by-own-delay.md) | Work starts at the rate that keeps a node's line short, and classes share it | **In part.** The classes stand, and [rounds](work-in-rounds.md) replaced the rate |
| [Why uneven machines collapsed, and a queue that works in rounds](work-in-rounds.md) | A quota starts in each pass through the ready work, so nothing waits on an idle node | Stands |
| [Which waits take turns](which-waits-take-turns.md) | Where askers or dependencies share a wait it is a place, and why the others stay plain | Stands |
| [A delayed event is claimed before it is sent](a-delayed-event-is-claimed.md) | A delayed event is sent once | Stands |
| [Takedowns without a read](takedowns-without-a-read.md) | A suspended account has no pass, and redacting scans instead of keeping an index | Stands |
| [What the quotas drop](what-the-quotas-drop.md) | What can be lost after a 200, and the prices of keeping it |

## Testing

| Entry | Decision | Today |
|---|---|---|
| [Judging Exact from outside](judging-exact-from-outside.md) | An oracle, and a window for each response | Stands |
| [Counting every delivery](counting-every-delivery.md) | Count on all devices, and audit some | Stands |
| [Playing on many machines](playing-on-many-machines.md) | One script, and a saved world | Stands |
| [Making a world](making-a-world.md) | Imports in one call to each partition, and simulators as load balancers | Stands |
| [The fault check](fault-check.md) | A second judge, written from the promises | Stands |
| [Staggered drills, and a sweep of damage](staggered-drills-and-a-sweep-of-damage.md) | Repairs in seeded orders, and every kind of file spoilt | Stands |
| [Tests made strict again](tests-made-strict-again.md) | What had been loosened, and what still is | Stands |
| [Tests that failed by chance](tests-that-failed-by-chance.md) | Requests other than polls wait out a short stall of the log, and tests order the races of clients | Stands |
| [Two races in the tests of rollbacks](two-races-in-tests-of-rollbacks.md) | Events are ordered in the set-up | Stands |
| [Playing honest use](playing-honest-use.md) | Three servers at random, with no last word to help | Stands |
| [Honest faults of state](tracing-honest-faults-of-state.md) | Which are ours, and which Synapse's | Stands |
| [A dishonest peer](a-dishonest-peer.md) | A seeded liar judges Wary | Stands |
| [Real clients fork two clusters](real-clients-fork-two-clusters.md) | Each side of a fork is a real server | Stands |
| [Splitting from Synapse](splitting-from-synapse.md) | Netsplits against other software | Stands. [Agreeing with Synapse](agreeing-with-synapse.md) found what they missed |
| [Fuzzing by damaging valid input](fuzzing-by-damaging-valid-input.md) | Edits to valid input, not random bytes | Stands |
| [What no server can avoid](what-no-server-can-avoid.md) | Which faults are limits of Matrix or of backups, and why | Stands |
| [CI side by side](ci-side-by-side.md) | Stages and tests run in parallel, weighted by the cores that they need | Replaced by the next |
| [One pool for all tests](one-pool-for-all-tests.md) | Each test books the cores that it used before, and builds take what is left | Stands |
| [A lived-in workload, zones, and simulators that fail](a-lived-in-workload.md) | Three million rooms, zones that are cut off, and simulators that are late or lost | Stands |
| [An independent check of 0.4.0](an-independent-check.md) | Records of clients under faults, judged against each promise | Stands |
| [Checking repairs at random](checking-repairs-at-random.md) | Seeded splits, rollbacks and forcing, on real processes | Stands |
| [A newcomer follows the manual](a-newcomer-follows-the-manual.md) | From nothing to three machines, a restore and an upgrade, and one command for the files of a release | Stands |
| [Where the documents disagreed](where-the-documents-disagreed.md) | Which page was wrong, and where the system falls short |

## Records

These hold measurements and findings, for the builds that they name. [Performance](../docs/performance.md) has the current figures.

| Entry | Holds |
|---|---|
| [The features, tried](the-features-tried.md) | For search, email, presence and the rest: which client used each, through which fault, and what was not tried |
| [A record of standbys](a-record-of-standbys.md) | Each promise, and what clients saw of it through takeovers, splits, recoveries and the upgrade |
| [The last record of 0.6.0](the-last-record-of-0.6.0.md) | The same on the release's build, with every run, and what reading found |
| [The redesign, first timed](the-redesign-first-timed.md) | Lived-in Tern with standbys, at the peak and through the loss of a zone |
| [What the fixes to 0.5.0 cost](what-the-fixes-to-0.5.0-cost.md) | Three minutes of lived-in Tern, before and after |
| [Where streamed and whole answers differ](streamed-and-whole-answers.md) | Three differences, of which none loses a change |
| [What the fixes to 0.4.0 cost](what-the-fixes-to-0.4.0-cost.md) | Three minutes at the peak, before and after |
| [The baseline](baseline.md) | The first build that worked end to end |
| [Review findings](review-findings.md) | What reading the server as a hostile user and peer found |
| [Climbing to Tern](climbing-to-tern.md) | Release 0.1.0 on up to a thousand machines |
| [The fault check's runs](fault-check-runs-of-0.1.0.md) | The runs behind release 0.1.0 |
| [The roofline](the-roofline.md) | What a write and a delivery cost in 0.1.0, and what they could |
| [Three figures that slipped](three-figures-that-slipped.md) | Why memory and an initial sync had become worse than in 0.1.0 |
| [Tern on 120 machines](tern-on-120-machines.md) | Release 0.2.0 on 120 and 240 machines, its trials, and what bounds it |
| [The figures of 0.1.0](figures-of-0.1.0.md) | Every measurement behind that release |
| [Ten minutes of the peak](ten-minutes-of-the-peak.md) | A sixth of Tern on one machine, in three runs from before [the schedule](one-schedule.md) |
| [Tern on machines, without the fence](tern-on-machines-again.md) | What bounds Tern on one-core machines now |
| [Half the cost](half-the-cost.md) | The goals that are missed, the roofline that is left, and what to build next |
| [Figures before 0.4.0](figures-before-0.4.0.md) | Those of 0.2.0 and 0.3.0 |
| [Figures of 0.4.0 and 0.5.0](figures-of-0.4.0-and-0.5.0.md) | With their methods, and the time of each endpoint |
| [Figures of 0.6.0](figures-of-0.6.0.md) | Every run on one quiet machine, beside its goal |
| [What each release fixed](what-each-release-fixed.md) | The faults of 0.1.0 to 0.4.0, and what their fixes cost |
| [Tuned values at format 7](tuned-values-at-format-7.md) | The exact intervals and rarest cases that the design pages leave to the code |
| [Tern, lived in, loses a zone's power](losing-a-zone-on-machines.md) | Three plays on machines, and why they miss |
| [The redesign on machines](the-redesign-on-machines.md) | Standbys, the queue and the planner on 30, 360, 370 and 1,000 small machines |
| [At full size again](full-size-again.md) | The feeders, admission and cheaper loads, on one machine and on 370 |
| [A regression that was partly a world](a-regression-that-was-a-world.md) | A world's merges explain one comparison's dearer stores. The calm peak is still 8% dearer, which is not traced |
| [Machines, with room and without a zone](machines-and-lost-zones.md) | All of Tern on 370 machines in three zones |
| [Where the time goes at full size](where-the-time-goes.md) | Each phase of Tern on 370, 1,000 and 360 machines, beside its limit, and what stands in the way |

## Bugs

Each entry says how the bug showed, its cause, the fix, and any case that the fix leaves. [Known issues lists what is open](../docs/known-issues.md).

| Area | Bugs of |
|---|---|
| [Accounts](bugs/accounts/README.md) | Logins, devices, keys, profiles and imports |
| [Archive](bugs/archive/README.md) | Continuous backup, restores and rehearsals |
| [Bridges](bugs/bridges/README.md) | What an application service is sent |
| [Cluster](bugs/cluster/README.md) | Leaders, relays, overload and slow machines |
| [Federation](bugs/federation/README.md) | Joins, invites, state and keys across servers |
| [History](bugs/history/README.md) | Gaps, visibility and redactions |
| [Limits](bugs/limits/README.md) | Memory, open files and quotas |
| [Media](bugs/media/README.md) | Files and thumbnails |
| [Move](bugs/move/README.md) | Coming from Synapse |
| [Presence](bugs/presence/README.md) | Who is shown as online, and to whom |
| [Push](bugs/push/README.md) | Pushers and notifications |
| [Recovery](bugs/recovery/README.md) | Disks, restores and lost history |
| [Rooms](bugs/rooms/README.md) | Creation, upgrades, aliases and spaces |
| [Sync](bugs/sync/README.md) | What a device is told |
