# Bugs: cluster

| Bug | Found by | Today |
|---|---|---|
| [A lone sync node takes no detour to the log](a-lone-worker-takes-no-detour.md) | Model-run test of recorded requests | Fixed |
| [A relay that reaches no store holds up large commits](a-relay-without-stores-holds-large-bodies.md) | Model-run test of recorded requests | Fixed |
| [One user can fill the stores' disks](one-user-fills-the-disk.md) | Model-run reading of the journal and the docs | Open |
| [While every link is slow, a write of many steps takes over 2 s](slow-links-delay-a-fetch.md) | Fault check's `slow-links` ordeal | Open |
| [The stalls on 240 machines, played on one](stalls-on-240-machines.md) | Simulator's runs on many machines | Open |
| [A leader kept the lead while one read of its disk hung](a-hung-read-keeps-the-lead.md) | Model-run test of recorded requests | Fixed |
| [A merge stalled workers whose readers used sliding sync or a filter](a-merge-stalled-readers-with-filters.md) | Model-run test of scale | Fixed |
| [A sync of over 512 MiB is refused for good](huge-sync-is-refused.md) | Model-run reading of the journal and the docs | In part |
| [Slow disks prolonged elections](slow-disks-prolong-elections.md) | Model-run test of recorded requests | In part |
| [A relay that had lost its way to the log delayed a large commit by 10 s](a-cut-off-relay-delays-large-bodies.md) | Model-run test of recorded requests | Fixed |
| [A single node whose growth had failed waited for the new nodes at every start](a-failed-growth-stopped-a-single-node.md) | Model-run test of the fixes to the operator's tools | Fixed |
| [A read that hung in applying, or in a slow command, stopped writes for good](a-hung-read-stops-a-partition-for-good.md) | Model-run test of recorded requests | Fixed |
| [A node that could answer but open no connection was handed the lead for ever](a-leader-that-cannot-call.md) | Model-run test of the operator's tools | Fixed |
| [After forcing without a partition, nobody could sync](a-left-out-partition-stops-every-sync.md) | Model-run test of the fixes to recovery | Fixed |
| [The answers to a merge held up other rooms for a second](a-merge-fills-the-run-queue.md) | Model-run test of scale | Fixed |
| [A new room could land on a partition that was down](a-new-room-lands-on-a-dead-partition.md) | Model-run test of recorded requests | Fixed |
| [While one partition's history is lost, a refused write stops reads of a healthy one](a-refused-write-stops-reads.md) | Model-run test of the fixes to recovery | Fixed |
| [A merge stalled workers if some of the deleted shared a second encrypted room](a-second-encrypted-room-stalled-a-merge.md) | Model-run test of scale | Fixed |
| [A dead worker's devices in other rooms waited for the readers of a merge](a-takeover-waited-for-a-merge.md) | Reading | Fixed |
| [An event got 200 and was dropped while a paused worker was joining its room](an-event-is-lost-during-a-stalled-join.md) | Model-run test of recorded requests | Fixed, now by [the inbox](../../an-inbox-without-clocks.md) |
| [Any panic aborted the node](any-panic-aborts.md) | Model-run test of stress | Fixed |
| [A branch of N changes to our users took N² memory](branch-of-bans-memory.md) | Model-run test of stress | Fixed |
| [One busy account kept a worker from loading its partition's other users](busy-account-blocks-loads.md) | Model-run test of recorded requests | Fixed |
| [A partition without a majority delayed the other partitions' messages to a peer](catch-up-waits-on-a-dead-partition.md) | Model-run test of recorded requests | Fixed |
| [Another server's dense body took more than the whole budget](dense-body-exceeds-the-budget.md) | Model-run reading of the journal and the docs | Fixed |
| [With a fast clock, a write that was given up on landed over a later one](fast-clock-lets-a-late-write-win.md) | Model-run test of clients and connectors | Fixed |
| [A worker was healthy while its reads waited](healthy-while-reads-wait.md) | Model-run test of the operator's tools | Fixed |
| [A leader whose disk hung kept the lead, and the status was in order](hung-disk-keeps-the-lead.md) | Model-run test of recorded requests | Fixed |
| [One account's to-device messages took a worker or a store past 1 GiB](inboxes-take-gigabytes.md) | Model-run test of clients and connectors | Fixed |
| [Jobs that waited for a dead partition filled a healthy one's places](jobs-behind-a-dead-partition.md) | Model-run test of recorded requests | Fixed |
| [One full disk hung the drains and rebuilds of other stores](moves-wait-for-a-full-disk.md) | Model-run test of storage | Fixed |
| [Behind nginx and HAProxy all clients had one address](one-address-behind-two-proxies.md) | Model-run test of the operator's tools | Fixed |
| [One client could hold every connection](one-client-holds-every-connection.md) | Model-run reading of the journal and the docs | Fixed |
| [One user's unfinished bodies got others' large requests refused](one-user-holds-the-budget-for-bodies.md) | Model-run reading of the journal and the docs | Fixed |
| [With only a drained sync node left, nothing was federated or pushed](only-drained-sync-nodes-are-left.md) | Model-run test of the operator's tools | Fixed |
| [A hang-up behind pipelined bytes was missed, so an abandoned write won](pipelined-hang-up.md) | Model-run test of recorded requests | Fixed |
| [Sliding polls held the budget for bodies for up to ten minutes](polls-hold-the-budget.md) | Model-run test of stress | Fixed |
| [A flag that 0.1.0 had saved survived a move, and the way back from an upgrade failed](saved-flags-survive-a-move.md) | Model-run test of the operator's tools | Fixed |
| [The lead is handed to a slow disk for ever](the-lead-is-handed-to-a-slow-disk.md) | Model-run test of recorded requests | Fixed |
| [The loss of more than twelve relays stopped a cluster that the log could have served](the-loss-of-many-relays-stops-all.md) | Model-run test of storage | Fixed |
| [Requests that waited for a dead partition or a silent server closed a worker's gate](waiting-closes-the-gate.md) | Model-run test of recorded requests | Fixed |
| [Key uploads that waited for a dead partition closed a worker's gate](waiting-for-jobs-closes-the-gate.md) | Model-run test of recorded requests | Fixed |
| [`finalize` took a node that was not yet heard for an old one](finalize-took-an-unheard-node-for-an-old-one.md) | Tests of kept data | Fixed |
| [A deleted device was not announced in healthy rooms while another room was down](a-key-change-waits-for-another-room.md) | Model-run test of containment | Fixed |
| [The simulator reported Durable and Fresh broken after the loss of a zone](a-lost-zone-seemed-to-break-durable-and-fresh.md) | Plays on 30 machines | Fixed |
| [A logout waited for a worker that had crashed and was running again](a-restarted-workers-licence-stops-logouts.md) | Model-run test of overload | Fixed, with a rest |
| [A write that had waited 2 s was overtaken by an earlier one](a-slow-write-kept-a-stale-stamp.md) | Fault check's side load | Fixed |
| [A Helm update could begin with a pod down, and the chart's HAProxy was untested](an-update-begins-with-a-pod-down.md) | Reading | Fixed, with a rest |
| [Replies that waited for a dead partition closed a healthy one](held-replies-close-a-healthy-partition.md) | Model-run test of overload | Fixed |
| [Requests that waited for a user's load closed a worker's gate](loads-close-the-gate.md) | Model-run test of containment | Fixed |
| [Bridges, reports, the lists of servers and some requests needed an unrelated partition](unrelated-partitions-are-needed.md) | Model-run tests of overload and of containment | Fixed, with a rest |
| [A left room, a download and the lists of servers needed an unrelated partition](what-still-needs-an-unrelated-partition.md) | Model-run test of overload | Fixed, with a rest |
| [An alias stayed on a replaced room](an-alias-stayed-on-a-replaced-room.md) | Model-run test of containment | Fixed |
| [After a split, scans over rooms met the other half's, and failed for good](scans-met-the-other-halfs-rooms.md) | Model-run test of the operator's tools | Fixed |
| [A worker that resumed refused a server that was allowed again](a-resumed-worker-refused-an-allowed-server.md) | Model-run test of the record | Fixed |
| [Starved clusters stayed unwell](starved-clusters-stayed-unwell.md) | Fault check | In part |
| [At three times its capacity a cluster wakes a few polls late](three-times-the-capacity.md) | Simulator | Open |
| [A log node's memory seemed to grow for ever](the-logs-memory-levels-off.md) | Simulator | No leak found |
| [A cluster that is over half busy loses a worker or a zone, or takes a large merge](faults-in-a-busy-cluster.md) | Simulator | Open for a silent zone |
| [To-device messages passed those in a spool whose own partition had died](mail-passed-a-dead-spool.md) | Reading | Fixed |
| [Bridges, new pushers, former members and upgraded workers needed an unrelated partition](bridges-pushers-and-old-rosters.md) | Model-run test of containment | Fixed, with a rest |
| [A proxy's refusal signed an OAuth app out](a-proxys-refusal-signed-an-app-out.md) | Model-run test of outside programs | Fixed |
| [HAProxy 2.6 passed no close on, so an abandoned write won](haproxy-2-6-passed-no-close-on.md) | Model-run test of recorded requests | Fixed |
| [HAProxy cut requests that a stopping node would finish, and did not repeat some writes](haproxy-cut-or-dropped-what-it-could-finish.md) | Model-run tests of clients and of outside programs | Fixed |
| [nginx repeated writes](nginx-repeated-writes.md) | Model-run test of clients behind the shipped proxies | Fixed |
| [A dead partition's devices held up everybody's messages](a-dead-partitions-devices-held-up-messages.md) | Model-run test of standbys | Fixed |
| [A merge's body left the stores uncompressed, once for each top relay](a-merge-left-the-stores-uncompressed.md) | A profile | Fixed |
| [Each new leader of the log began the wait for a dead sync node again](a-new-leader-began-every-wait-again.md) | Model-run review of the design | Fixed |
| [A starved spell that was over slowed a failover](a-past-spell-slowed-a-failover.md) | Reading | In part |
| [An admitted burst moved work](an-admitted-burst-moved-work.md) | A model's review of the design | Fixed |
| [A removed node was back in the map when a paused relay woke](an-old-heartbeat-brought-a-removed-node-back.md) | Model-run test of storage | Fixed |
| [Past 100,000 users a sync node gave no shard away](full-sync-nodes-gave-no-shard-away.md) | Model-run review of the design | Fixed |
| [A new store with a hung disk stopped every rebuild, and its own drain](moves-wait-for-a-hung-disk.md) | Model-run test of storage | In part |
| [A packet dropped the bodies beyond its first megabyte](packets-dropped-bodies.md) | A model's reading of the code after the run on 1,000 machines | Fixed |
| [Each record reached the log more than twice](records-reached-the-log-several-times.md) | A model's reading of the code after the run on 1,000 machines | Fixed |
| [A leader whose disk read slowly kept the lead](slow-reads-keep-the-lead.md) | Model-run test of storage | Fixed |
| [The log's lead kept returning to a full node](the-logs-lead-kept-returning.md) | Run on 1,000 machines | Fixed |
| [A sync node that could not send stayed healthy, and a cut-off one kept its writes waiting](a-sync-node-that-cannot-send-stayed-healthy.md) | Model-run record of clients | Fixed |
| [HAProxy's retries all went to a dead standby](haproxys-retries-all-went-to-a-dead-standby.md) | A fault test | Fixed |
| [An event that was found still needed every partition](a-found-event-needed-every-partition.md) | Model-run test of containment | Fixed |
| [A sync node that could not send stayed healthy, if all shared a zone](a-mute-sync-node-stayed-healthy-in-one-zone.md) | Model-run test of the record | Fixed |
| [A test raced with the deal after a pause of all](a-test-raced-with-the-deal-after-a-pause-of-all.md) | CI | Fixed |
| [Readers never left a deaf relay on slow links](readers-never-left-a-deaf-relay-on-slow-links.md) | Model-run test of the record | Fixed |
| [Tests that failed now and then](tests-that-failed-now-and-then.md) | CI and by loops on a busy machine | Fixed |
| [Reads that were only just late were seldom seen](reads-that-were-just-late-were-seldom-seen.md) | CI | Fixed |
