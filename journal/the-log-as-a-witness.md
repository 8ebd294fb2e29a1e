# The log as a witness

## Problem

Five known faults of recovery had one cause. Histories were compared by how many commits they held, and ranked by clocks, although the
log had seen every commit that was acknowledged.

| Fault | Shown by |
|---|---|
| Disks of another history passed for the right ones if each partition had as many commits | A script that rolled the whole cluster back and wrote up to the same count |
| Of two restores of one backup, the one with the later clock set the other's disks aside | A test of their generations |
| A log that had lost a partition's last commits, and could not order them again, let reads miss them | A test with a full disk |
| Two right disks waited for ever for a third that had followed two old ones | A test of one group |
| Returning disks that ended in an unacknowledged entry waited for a store that ran on | The same |

Earlier entries called three of these unfixable. Each argument looked only at the disks of one group.

## The hash

| Option | Outcome |
|---|---|
| Each replica hashes what it applies | Rejected. After an upgrade, one replica has applied an entry with the old binary and another applies it with the new, so their hashes differ for good |
| The log chains the hashes of records | Rejected. It would order a wrong commit first, and notice afterwards |
| A record carries its hash and the one before, 16 bytes | Rejected for the next |
| **The leader hashes, and the upper 32 bits repeat the lower 32 of the hash before** | Chosen. 8 bytes a record and 10 a stored summary. Two histories collide once in 2³², as two reigns do |

Older commits have the hash zero. The first later one takes in the random id of the entry before it, so it covers them too.

A follower that was behind at its audit can later catch up with a wrong leader. So each read brings the hash, and the replica compares it.
That is one point read for each new hash. Its cost was not measured.

## Rivals

The first plan was that the log's hash decides between rivals. It fails twice.

- In a quiet partition both sides hold that hash, and differ only in Raft's own entries. So the majority decides, and the hash only shows that
  it loses nothing.
- After a whole restart the log may be on old disks, and cannot find out until the partition has a leader. Its disk and two stores' of one used
  history, with one store's of another, look the same whichever is right. So a log that is not sure decides nothing, and the majority must then
  hold the rival's own newest commit.

A disk from before the histories parted agrees with both, and would have made a majority for each. Only copies that differ from the rival count.

The rival must have stopped before the others start, since Raft could elect it. Having its process exit was rejected, because that also stops its
other groups. The one replica restarts in place. It is rebuilt only if it was dismissed and the winners hold all its commits, so a newer disk that
returns to a running cluster stays as it is.

## Restores

| Option | Outcome |
|---|---|
| A random generation | Rejected. Raft's terms must rise through a forcing, and 32 bits hold too few random steps |
| Count generations, and nothing else | Rejected. A first restore that was then forced outranks a second |
| No restore displaces anything | Rejected. A disk from before a restore would wait for the operator, where it is now set aside |
| **Count generations, and note on each replica its epoch and those that it replaced** | Chosen |

Counting gives two restores the same generation, which the clock had kept apart. A leader on the other restore's machines could then have recruited
this one's replicas, or led a quiet partition a second time. So a leader recruits only its own lineage, and the audit checks that too.

A restore of a backup still displaces the disks that were backed up, even if those were used afterwards. The disks are the same whichever
the operator means to keep. The clock remains as a floor for the map's version, which spares a restart to a node that could not be asked.

## Last commits

Each reign lists the partitions that have not shown the restarted log their newest commit. A read as of such a frontier is answered only by a leader that has
no later commit. Leaving this to each replica was rejected: it cannot tell a lost commit from one under way, and would refuse reads under ordinary load.
A full log orders those commits from its reserve, so a full disk alone stops no reads.

The cost is in availability. After a whole restart of the log, a partition without a leader is not read. Nor is one with an unordered commit while another
partition has no copy up.

## What is left

If each side holds a commit that the other lacks, and the log is not sure, the group waits for the operator. Either commit may have been acknowledged.

No rule can choose. Let stores A and B hold commit *x*, C hold *y* under the same number, and the log, which has restarted whole, neither.

| Past | Acknowledged |
|---|---|
| A and B saved *x*, and the log ordered it. They and the log ran on snapshots, where C saved *y*. A and B have their newer disks again | *x* |
| A and B saved *x*, and crashed before the log had it. On snapshots they saved *y* with C, and the log ordered it. Now they have the disks with *x* again, and the log its snapshot | *y* |

Every disk is the same after both, so going on with either side gives up an acknowledged write in one of them. `they_wait_for_it_if_the_log_may_have_ordered_that_write_and_lost_it` holds the wait.
Folders that are no [copies](../docs/recovery.md#after-a-loss) cannot make the log sure, since a snapshot passes for the original.

## Tests

`crates/store/partition/tests/replicated/mixed_disks.rs` starts 60 mixes of current, old, stale and rival disks. Single cases are in
`crates/halyard/tests/operations/lost_history/` and `crates/base/replica/tests/groups/rivals.rs`.
