# Reads carry the positions that a partition has not yet recorded

## The problem

A partition numbers a commit before the log gives it a position, but tokens are positions. To answer "what changed after
T", a replica must know the position of each of its commits. The first design had the partition write the position back
in a further Raft entry. We noticed, while writing the types, that every cold read would then wait for a third consensus
round, and that a partition without a leader could answer no read at all. A user's room list asks every partition, so
one partition in an election would have held up every login.

## Options

On paper:

| Option | Cost |
|---|---|
| Record each position in its own Raft entry | A third sync for each batch; reads need a leader |
| Index by commit number, and have the log translate old tokens | The log must keep every position for ever, and answer every cold read |
| Record positions in whatever entry comes next, and let a read bring the rest | The log's state and each read carry a short list |

## The choice

The third. A thin record says up to which commit its Raft entry recorded positions. The log's state, which each worker
rebuilds from the feed with the same function (`Frontier::advance`), keeps the rest. A read's `Horizon` carries them. The
list is as long as the commits that were in flight when the partition last wrote; for a quiet partition it is one pair.

So no Raft entry exists only to record positions, and one surviving replica of three answers every read.
