# Forcing recovery

## The problem

A group of three with one node gone waits if a second restarts. Ending that wait is one flag. But if the restarted disk
really is old, three things break, which we found by reading the code that would run next:

1. A partition lacks commits that the log has ordered. Reads wait for them for ever, and new commits reuse their numbers,
   which the log drops as repeats.
2. The log lacks positions that partitions have recorded. It gives them out twice, and the outbox's assertion stops the store.
3. The silent node returns with entries applied that the group no longer has. Raft takes committed entries for matching.

## Making the log and the partitions agree

| Option | Verdict |
|---|---|
| Only pick a new epoch | On paper. It resets clients, and mends none of the three. |
| Salvage a backup from the disks, and restore it | On paper. One mechanism for both, but it copies all data in what is usually a lossless case, and rows lag behind their Raft log. |
| Roll partitions back to the log | On paper. Rows keep no history, and it would throw away writes that survived. |
| Rebuild the log's state from the partitions | Built. |

The log holds nothing but an order, so the partitions are the truth. The command seals the log, forces the groups, asks
each leader what its rows hold, and renews the log with exactly those commits. A commit keeps its position if either
side knows it. With two of three log disks rolled back, the test gets every acknowledged message back; with two stores
rolled back, it gets the state of the old copies.

- **The seal is an entry in the log.** If the command dies halfway, the cluster refuses instead of serving a mixture under
  the old epoch. Log nodes are told before the log is forced, so no leader serves in between.
- **Leaders start afresh before they answer.** One that kept running may hold positions from the lost history in memory,
  and would record them later.
- **Unrecorded commits are ordered in the renewal itself.** Our first plan left them to the outbox. For a moment a
  partition would then read as before its last commit, and if that was a login, the device would be logged out.
- **Nodes are not restarted.** That would be the simple way to drop caches, but each restart would wait again. So the
  map's version leaps ahead, and the relay's cache is keyed by epoch.

## Keeping the silent node out

We first meant to drop it from the membership, but the leader adds a wanted node back as a learner, rows and all. Instead
the upper half of the Raft term is a generation, which forcing and restoring advance. It needs no new field, and a later
generation wins every comparison of logs. A replica with entries enters a later generation only if the operator's command
reached it. Otherwise, once a leader of that generation calls, it has its database set aside. That is safe because an
elected leader proves a quorum without it, and the operator keeps the only copy of the lost writes.

The first version checked requests only. Raft also saves a higher vote from a reply, and after a restart that would have
passed for admission, so replies are checked too.

A restore takes its generation from the clock, because it cannot ask the disks that it replaces, and two restores of one
backup must differ. The clock matters only if such a disk is started by mistake.

With the check removed, the returning replica trips one of openraft's debug assertions, which a release build lacks.

## A bug: a survivor remembered a commit that was lost

The test of a leader that sleeps through a forced recovery failed in 14 of 59 runs on a loaded machine. A survivor crashed
while applying up to index 512 of a log that ended at 14. Our reading: the other survivor had been told of that commit
without receiving its entries, and announced it once it led. In plain Raft that is harmless, because a committed entry
never disappears. A follower now takes no commit beyond what it holds, and the test passed 106 runs of 106.

## What is left

Forcing cannot make a majority. When the log is down, stores have not opened their replicas, so the command can learn that
a partition has lost two copies only after it has sealed the log. Groups of five have not been forced in a test.
