# Bugs: recovery

| Bug | Found by | Today |
|---|---|---|
| [A restore moves the published expiry of a replaced signing key](a-restore-extends-an-expired-key.md) | Model-run test of the operator's tools | Fixed |
| [The upgrade from 0.2.0 keeps some of its damage, and misplaces a side branch](an-upgrade-keeps-damage.md) | Model-run test of the operator's tools | In part. History and redactions are [repaired](../../placing-late-events.md) |
| [A restore forgets a signing key that came after the backup](a-restore-forgets-a-later-key.md) | Model-run test of the operator's tools | Fixed, with a rest |
| [A filter that was stored after the backup gets 400, and no reset](a-restore-refuses-a-later-filter.md) | Model-run test of the operator's tools | Fixed, with a rest |
| [A user who left another server's room after a backup is in it again after the restore](a-restore-undoes-a-remote-leave.md) | Model's reading of the code | Fixed, with a rest |
| [After every disk went back, a sleeping device never hears of another server's change of keys](a-rollback-hides-a-remote-device.md) | Model-run test of clients | Fixed by [one record](../../one-record-of-lost-history.md) |
| [With one member down, the restart of a second stops a group of three](a-second-restart-stops-a-group.md) | Model-run test of storage | Open |
| [A disk from before a single node grew served alone](a-disk-from-before-growth-serves-alone.md) | Model-run test of the operator's tools | In part |
| [A restore on a machine whose clock was behind could rank below the disks that it replaced](a-restore-by-a-slow-clock.md) | Model-run review of recovery | Fixed. **Replaced** by [the log as a witness](../../the-log-as-a-witness.md) |
| [With a partition down, a rolling restart of the log held all writes for 8 s](a-rolling-restart-waits-in-doubt.md) | Model-run test of the fixes to recovery | In part |
| [After lost history a sliding client kept a room that its user was not in](a-sliding-client-kept-a-room-after-lost-history.md) | Model-run test of clients | In part |
| [Store disks that were given up can pass for the right ones](given-up-disks-pass-for-the-right-ones.md) | Model-run test of the operator's tools | Fixed. **Replaced** by [the log as a witness](../../the-log-as-a-witness.md) |
| [Two kinds of rollback went unnoticed](two-rollbacks-go-unnoticed.md) | Model-run review of recovery | Fixed, and its last case by [the log as a witness](../../the-log-as-a-witness.md) |
| [One room's backlog for another server held up every other room's messages to it](a-backlog-holds-other-rooms.md) | Model-run test of recorded requests | Fixed |
| [A backlog of joins in ordinary transactions stalled whole workers](a-backlog-of-joins-stalled-workers.md) | Model-run test of scale | Fixed |
| [A node that crashed during forcing set aside copies that were needed](a-crash-in-forcing-destroys-a-copy.md) | Model-run test of the operator's tools | Fixed |
| [A crash during forcing left a partition that no further forcing would touch](a-crash-in-forcing-strands-a-partition.md) | Model-run test of the operator's tools | Fixed |
| [A store that was cut off from its fellow replicas was in order](a-cut-off-store-is-in-order.md) | Model-run test of recorded requests | Fixed |
| [A newer disk that returned before its peers knew of the loss joined their history](a-disk-returns-before-the-loss-is-known.md) | One run of `newer_disks_that_return_to_the_stores_one_at_a_time_are_kept` on a busy machine | Fixed |
| [After a restore by a fast clock, forcing chose an earlier generation](a-fast-clocks-restore-spoiled-forcing.md) | Model-run test of the fixes to the operator's tools | Fixed. **Replaced** by [the log as a witness](../../the-log-as-a-witness.md) |
| [In a group of five, a write could be acknowledged with two copies](a-forgotten-acknowledgement-counts.md) | Model-run review of recovery | Fixed, and its last case by [checking recovery with a model](../../checking-recovery-with-a-model.md) |
| [A disk of a restored cluster outranked the empty group that was forced in its place](a-given-up-disk-outranks-an-empty-group.md) | Model-run test of the fixes to recovery | Fixed. **Replaced** by [the log as a witness](../../the-log-as-a-witness.md) |
| [A disk that forcing had given up could rejoin with its rows](a-given-up-disk-returns.md) | Model-run test of the operator's tools | Fixed |
| [A former leader whose disk hung passed for a rival](a-hung-leader-passes-for-a-rival.md) | Model-run test of recorded requests | Fixed |
| [A newer disk that lagged, and returned first, joined the old history](a-lagging-disk-joins-the-old-history.md) | Model-run test of the fixes to recovery | Fixed, and its last case by [the log as a witness](../../the-log-as-a-witness.md) |
| [A store that came late let the others take writes on old disks](a-late-store-hides-lost-history.md) | Model-run review of the fix for [writes on old disks](writes-are-taken-on-old-disks.md) | Fixed |
| [Forcing failed if a log node crashed during it](a-log-node-crashes-during-forcing.md) | Model-run review of recovery | Fixed |
| [After one log node had moved, another could wait for it for ever](a-moved-log-node-is-not-found.md) | Model-run test of the operator's tools | Fixed |
| [Running nodes went back to the machines that the log had left](a-moved-log-returns.md) | Model-run test that checks a record of clients' requests | Fixed |
| [A cluster could not be forced while a node that it needs had a new address](a-moved-node-cannot-be-forced.md) | Model-run test of the fixes to recovery | Fixed |
| [Under an old log, partitions were founded a second time, and forcing could keep the empty twin](a-partition-is-founded-twice.md) | Model-run test of the operator's tools | Fixed |
| [The child of a split waited for ever for a dead store](a-child-without-its-parents-grant.md) | Test of two protocols together | Fixed |
| [A rewrite crashed on one of the replica's own rows](a-rewrite-read-the-replicas-rows.md) | Random faults during splits | Fixed |
| [A rebuild never ended if one snapshot took longer than 20,000 entries](a-rebuild-never-ends.md) | Model-run test of storage | Fixed |
| [Redacting a restored mention took another's highlight](a-restored-mention-hides-another.md) | Model-run test of the fixes to the graph | Fixed |
| [A restored node that became a spare before its first start never founded the log](a-restored-node-becomes-a-spare.md) | Model-run test of the operator's tools | Fixed |
| [After a second forcing, running nodes took no new map](a-second-forcing-leaves-stale-maps.md) | Model-run test of the operator's tools | Fixed |
| [Stores that booted one after another took writes on old disks](a-slow-boot-ends-the-doubt.md) | Model-run test of the fixes to recovery | Fixed |
| [A store with the old signing key started together with the rest](a-stale-key-starts-with-the-rest.md) | Model-run test of the operator's tools | Fixed |
| [A token that a rollback had cut off was accepted after 1,024 further reigns](a-token-of-a-forgotten-reign.md) | Model-run review of recovery | Fixed |
| [A newer disk was overwritten once the old ones had run on for 20,000 entries](a-trimmed-log-hides-a-rival.md) | Model-run review of the fix for [newer disks](newer-disks-are-overwritten.md) | Fixed |
| [A worker that followed a replaced log was answered by the stores](a-worker-serves-a-replaced-log.md) | Model-run test that checks a record of clients' requests | Fixed |
| [A store that was added after a change of key signed with the expired one](an-added-store-signs-with-the-old-key.md) | Model-run test of the operator's tools | Fixed |
| [After a restart, broken links between the log's leader and the stores stopped all writes](an-audit-takes-no-detour.md) | Model-run test of recorded requests | Fixed |
| [A group on old disks had a returning newer copy deleted](an-old-history-deletes-a-newer-copy.md) | Model-run test of the fixes to recovery | Fixed |
| [A flipped bit in a trimmed Raft entry ended the store at every start](damage-in-a-trimmed-entry.md) | Model-run test of storage | Fixed |
| [A deleted journal file was not noticed](deleted-journal-goes-unnoticed.md) | Model-run reading of the manual | Fixed |
| [An emptied table, blob file or manifest stopped every start](emptied-file-stops-every-start.md) | Model-run test of storage | Fixed |
| [One flipped bit in a store's list of tables silently dropped rows](flipped-bit-in-a-list-of-tables.md) | Model-run test of storage | Fixed |
| [Forcing sealed the log for good over an emptied replica that had only adopted a term](forcing-seals-over-a-term.md) | Model-run test of the operator's tools | Fixed |
| [Forcing sealed the log for good if a store had been marked down](forcing-seals-the-log-for-good.md) | Model-run test of the operator's tools | Fixed |
| [Forcing between two histories could set aside the copies that it had counted on](forcing-sets-a-majority-aside.md) | Model-run test of the fixes to recovery | Fixed |
| [With the log's disks full, no node could be added or drained, and no backup taken](full-disks-have-no-way-out.md) | Model-run test of the operator's tools | Fixed |
| [Reads stopped after a rolling restart on disks that had filled in turn](full-disks-stop-reads.md) | Model-run test of storage | Fixed |
| [`status --wait` succeeded before the sync node served](in-order-before-serving.md) | Model-run test of the operator's tools | Fixed |
| [After lost history, putting the newer disks back one node at a time destroyed them](newer-disks-are-overwritten.md) | Model-run tests of storage and of the operator's tools | Fixed |
| [Four newer disks elected a fifth that was old, and their nodes exited](newer-disks-elect-an-old-one.md) | Fault check's `staggered` ordeal | Fixed |
| [A worker that started under a log's old disks does not follow the newer ones](newer-log-disks-leave-workers-out.md) | Model-run test of the operator's tools | Fixed |
| [After a forced recovery, new events and to-device messages were not sent to other servers](nothing-is-sent-after-forcing.md) | Model-run test of the operator's tools | Fixed |
| [A replaced log took over a restored cluster](replaced-log-summons-a-restored-cluster.md) | Model-run test of the operator's tools | Fixed |
| [A restore into a folder ignored the edit of its plan](restore-uses-the-old-plan.md) | Model-run test of the operator's tools | Fixed |
| [Newer disks that returned waited for a store that had never left](returned-disks-wait-for-a-running-peer.md) | Model-run test of the fixes to recovery | Fixed, and its last case by [the log as a witness](../../the-log-as-a-witness.md) |
| [Running nodes never found a log whose nodes had all moved](running-nodes-lose-a-log-that-moved.md) | Model-run test of the operator's tools | Fixed |
| [Two founders with different lists of members could both found a group](two-founders.md) | Model-run review of recovery | Fixed |
| [When two log nodes moved and the leader ran on, the log had no lasting leader](two-log-nodes-move.md) | Model-run test of the operator's tools | Fixed |
| [While history was lost, quiet partitions took writes, so the newer disks no longer helped](writes-are-taken-on-old-disks.md) | Model-run test of storage | Fixed |
| [A child never got a leader, with two whole disks of three](a-child-never-regained-its-majority.md) | Model-run test of recovery | Fixed |
| [Stores were drained and removed with a child's only copies](a-drain-left-half-a-split-behind.md) | Model-run test of recovery | Fixed |
| [A given-up disk that had had a grant passed for the right one](a-grant-outranks-a-restore.md) | Model-run test of recovery | Fixed |
| [A log forgot a grant](a-log-forgets-a-grant.md) | Recovery's model | Fixed |
| [A disk from before a restore was never set aside](a-replaced-disk-was-never-set-aside.md) | Model-run test of recovery | Fixed |
| [A split that waited for room could not be cancelled](a-split-waited-for-room-for-good.md) | Model-run test of recovery | Fixed |
| [A stray file among the trees stopped every start](a-stray-file-stopped-every-start.md) | Model-run test of recovery | Fixed |
| [A log on snapshots vouched for old stores](an-old-log-vouches-for-old-stores.md) | Model-run test of storage | Fixed |
| [Forcing deleted half a partition from disks that held it](forcing-emptied-half-a-partition.md) | Model-run test of recovery | Fixed |
| [Forcing sealed the log, and then failed or hung](forcing-sealed-the-log-and-failed.md) | Model-run test of recovery | Fixed |
| [The status was in order a second before writes worked](in-order-while-writes-were-refused.md) | Model-run test of recovery | Fixed |
| [Stores from before a grant could not be forced](stores-from-before-a-grant.md) | Model-run test of recovery | Fixed |
| [The log's repair hung on a full spare](the-log-moved-to-a-full-spare.md) | Model-run test of recovery | Fixed |
| [The only node could not be replaced](the-only-node-could-not-be-replaced.md) | Model-run test of the operator's tools | Fixed |
| [Two entries of one term and index passed for the same](twin-entries-pass-for-the-same.md) | Recovery's model | Fixed |
| [Before the finalize, a forgotten grant stopped everyone](a-forgotten-grant-before-the-finalize.md) | Model-run test of the fixes to grants | Fixed |
| [A log node that lagged, or an empty folder, vouched for old copies](a-lagging-or-empty-folder-vouches.md) | Model-run test of recovery | Fixed |
| [A move waited for a store that was dead and drained](a-move-waited-for-a-drained-dead-store.md) | Model-run test of draining | Fixed |
| [A pledge was left with the node that died](a-pledge-dies-with-its-keeper.md) | Model-run test of recovery | Fixed |
| [Two ways in which the new forcing left the log sealed](forcing-placed-a-child-on-one-store.md) | Model-run test of the fixes to recovery | Fixed |
| [Two log nodes ran on their own disks, and waited](two-running-log-nodes-wait.md) | Model-run test of overload | Fixed, with a rest |
| [A pledge vouched for an old log](a-pledge-vouches-for-an-old-log.md) | Model-run test of the fixes to recovery | Fixed |
| [Forcing asked a child that no store served](forcing-asked-an-unlisted-child.md) | Two runs of CI | Fixed |
| [A store set its database aside for a leader that had no majority](a-lone-leader-set-a-store-aside.md) | Seeded check of repairs | Fixed |
| [A power cut during a split stalled the child's users for 10 s](a-power-cut-in-a-split-stalled-the-child.md) | Model-run test under random faults | Fixed |
| [After an orderly stop, a second log node could not crash for 15 s](a-stopped-log-node-delayed-a-pledge.md) | Model-run test of the fixes to recovery | Fixed, with a rest |
| [A store of a new cluster once never listened](a-store-never-listened.md) | CI | Open |
| [A log node on a snapshot waited for peers that were removed](an-old-log-node-waited-for-removed-peers.md) | Reading | Fixed |
| [A log on old disks lent a short roster, and a sync lacked a room](an-old-logs-roster-hides-a-room.md) | Model-run test of recorded requests | Fixed |
| [An old `set-aside-N/` made forcing refuse to give a split up](an-old-set-aside-folder-blocked-forcing.md) | Model-run test of the fixes to recovery | Fixed |
| [Forcing founded a lost parent empty, although its child had the rows](forcing-founded-a-parent-empty.md) | Reading | Fixed, with a rest |
| [With a relay, forcing across a split never ended](forcing-hung-behind-a-relay.md) | Model-run test of the fixes to recovery | Fixed |
| [Any step that failed for one partition kept the whole log sealed](no-partition-keeps-the-log-sealed.md) | Random rollbacks | Fixed, with a rest |
| [A partition that was lost soon after a forcing stopped every sync at a new worker](rosters-come-slowly-after-a-forcing.md) | Reading | Fixed, with a rest |
| [The status advised starting nodes that ran, or a forcing that was refused](the-status-advised-what-was-refused.md) | Model-run test of random rollbacks | Fixed |
| [Two repairs gave up on a full disk](two-repairs-gave-up-on-a-full-disk.md) | Reading | Fixed |
| [A start on a current copy drops all one-time keys](a-current-copy-drops-one-time-keys.md) | Model's reading of the manual | No fix is possible |
| [A child shed the newer rows of a parent that had gone back](a-child-shed-its-old-parents-newer-rows.md) | Model-run reading of the fixes to forcing | In part |
| [After a forcing, a closed account was back in its room](a-forcing-left-a-closed-account-in-its-room.md) | Model-run test of recorded requests | Fixed |
| [A log on a snapshot hides a room of a dead partition](an-old-log-hides-a-dead-partitions-room.md) | Model-run reading of the fixes to recovery | Fixed |
| [A one-time key was given out again just after a loss](a-doubtful-key-was-given-out.md) | Project's own tests, in the first run of CI on an optimized build | Fixed |
| [A forcing forgot the finalize](a-forcing-forgot-the-finalize.md) | Model-run test of the operator's tools | Fixed |
| [A forcing left the child of an interrupted split without a leader](a-forcing-stranded-a-split.md) | Model-run test of the operator's tools | Fixed |
| [`no-disk-went-back` was taken on copied folders after 10 s](the-word-was-taken-on-copies.md) | Model-run test of the operator's tools | Fixed |
| [Copied folders cancel delayed events](copied-folders-cancel-delayed-events.md) | Model-run record of clients under faults | Open |
