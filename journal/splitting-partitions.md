# Splitting a partition while it serves

## The problem

An owner's partition was its hash modulo a count that was fixed for life, and `serve` takes 16. So a server that began small could give
work to 48 stores at most, and let 16 lead. At a billion events each replica would be 220 GB, which takes 40 minutes to copy.

Commit numbers are everywhere: in every row's stamp, in keys of timelines and jobs, in the cursors of federation's queues. So the first
question was what a split does to them.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Begin with 256 partitions | Each is a Raft group with its own entries, files and memory, on a machine that needs one. And some server outgrows any number |
| Split in a restore | Hours of downtime, and a new epoch resets every client |
| Move owners one by one to an empty partition | Each row must be renumbered, and positions translated. A large room's writes wait while it is copied, or need a second stream of changes |
| Build the child as a learner, then cut over | No stall for a flush, but a full copy first, and two groups that must agree on one moment |
| **One commit, at which each replica links its files into a child** | Chosen. Nothing is copied or renumbered, and the log already orders commits |

The child goes on with the parent's commit numbers, running hash, positions, replies, Raft index and term. So no token, cursor or stamp had to change.

## Who names the child

| Option | Outcome |
|---|---|
| The id follows from the hash's bits | No coordination, but ids have holes, and every list by partition becomes a map |
| The log picks it as it orders the commit | A log that was rolled back could order two splits the other way round, and swap two groups |
| **The map names one parent at a time, and the commit says "the next id"** | Chosen. The log takes it only if that is the next. A split takes a second |

Since ids are in the order of birth, the number of partitions is the version of ownership. Two frontiers with as many agree on every owner.

## Starting the child

Founding a group needs all its members, and a replica that starts must hear both others. Either would have left half a partition down if a store
died in the middle. A copy made by a replica that was ready has no earlier life in that group, and so nothing to forget. It votes at once.

We first meant to have the leader name in the entry the processes that it had just heard. That is a proof too, but the replica's own phase gives the
same for nothing. It holds only if a child never runs before the log has ordered its split, so a node opens none that the map lacks.

The copy is made from the rows *before* the split's batch, and gets that batch as its Raft log. The other way round, a crash between the parent's
flush and the child's catalogue entry would have left a parent past the split and no child. With one copy, as in `serve`, that is a loss.

The child begins with its parent's last [grant](../crates/base/replica/src/recovery/grants.rs). At first it did not, and on paper a grant that discarded a split
which one store had applied then cost that store its whole database. We have since tried it, killing that store at the fork and after the commit, with both
others on older disks. Each time it saved only the child's rows in `outvoted/`, and copied the others'.

## Tables that are not keyed by an owner

| Table | In a split |
|---|---|
| Indexes that start with a user, an event or a phrase | Go with the room that writes them. One list says which part of the key that is |
| Summaries, positions, replies, undo copies | Both halves keep them. A retry finds its reply in either. Old bodies are emptied with the other half's rows, since no redaction would reach them |
| The outbox | The parent sends its records up to the split. The child's repeats are skipped by the log |
| Jobs | Go with their queue's owner. A split waits for a walk through all accounts, and for migrations, whose cursors cover both halves |
| Federation's queue | Each row goes with the room or user that its payload names, and both keep the cursors. Leaving old rows with the parent would have let a room's new events overtake them, and put them out of a redaction's reach. The side is decided only by the bits of splits *since* the row, so a wrong guess of its owner cannot lose it |
| Rosters | A worker gives the child a copy of the parent's, and fetches the exact ones some seconds later. The flag "has rooms here" is shared, so the store's roster now comes from the memberships themselves. Otherwise an old user would be sought in every descendant for good |
| Pushers | Their cursors are positions. Only the note "read this partition's rooms again" must follow to its descendants |

A table that is missing from that list would lose rows in silence. So a key that names no owner first does not compile without a line, and debug builds
check each command's keys against its owner.

## Readers on the wrong side

Several callers picked a partition as of one frontier and read as of a newer one. The parent would have said "no such account", which logs a client out.
Those callers are mended, and as a net the store refuses any query that looks up an owner which has moved. A reader as of a position before the split is still
answered by the parent, from frozen rows, until a later commit sheds them.

## Forcing

A forced recovery took the partitions' rows for the truth, and the log's number of partitions for granted. Now the sealed log first gets the splits that the
stores hold. Our first test with the stores rolled back hung: nodes kept the testimony "lost" of a child that no longer existed, and stayed in doubt.

A running store deletes a replica that the map no longer gives it. A replaced log's first map has no children, so that rule would have deleted them all.
Such a replica is only closed.

## Measurements

All are single runs of a release build on four cores of a machine with a load average of 60 to 100, whose one disk others used too.

| Fault check | Found |
|---|---|
| `outgrow`, seed 1: `serve` to 12 stores and 64 partitions, with eight kills during the 48 splits | Nothing. The slowest wake during the splits took 191 ms and the slowest write 566. A child had a leader 47 to 191 ms after its split |
| `split`, seeds 0 to 10 and 12 | Nothing |

One node with one partition of 1.4 GiB in 133 files, under about 500 writes a second:

| Writes | Before | The 5 s of the split | While both halves were rewritten, 28 s |
|---|---|---|---|
| p99; slowest, ms | 30; 142 | 34; 91 | 41; 73 |

The disk held 1,472 MiB after the split, 3,070 at the peak of the rewrites, and 1,558 after them. A partition of 16 GiB was not measured. Its
links and the opening of the child's files grow with their number, and the parent waits for both.

Then `fleet local` with 0.014 of Tern on three stores that share a core, going from 8 partitions to 16. Each figure is the p99 of deliveries in one phase, in ms.

| Splits | Before | During | 40 to 60 s after the first |
|---|---|---|---|
| One second apart | 234, 52 | 129 | 403 |
| Three seconds apart | 58, 50 | 69, 65 | 272 |
| The same again | 28 | 40, 39 | 28, and 191 in the next phase |
| None | 63, 65 | 64, 72 | 68 |
| None again | 98 over 80 s | | 36, 26, 30 |

So splits are now spread out, in proportion to the owners that each holds up. These runs spaced them by hand, before that rule was written.

**Unexplained:** each run with splits had some 5 s of slow deliveries about a minute later, around the rewrites. It met the end of one batch of them, the start
of another, and in the first run neither. Stalls as long also came without any split. All three replicas rewrite at the same moment, so staggering them is the first thing to try.

## What is left

- A store that misses a split and is sent a snapshot is sent both halves whole, unless the source has rewritten its files.
- Two partitions cannot be merged.
- One room cannot be split.
