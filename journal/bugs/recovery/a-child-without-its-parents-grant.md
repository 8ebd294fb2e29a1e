# A child without its parent's grant

Splits and grants were designed apart. A child is a fork of its parent's Raft log, so it is born in its parent's generation. But the log knew
of no grant for it, and took it to be in the epoch's first. Two tests that combine the protocols on real processes each found a fault.

| Steps | What happened |
|---|---|
| A grant, a split, and then one store dies while another restarts | The children waited for the dead store for ever. A replica asks for no grant if its group is in a later generation than the log knows |
| A store forks, and dies before the split is ordered. The others get a grant without that entry, and split again | The store came back with a child of the earlier generation. With no grant to explain the later one, it took itself for given up, and exited to set its whole database aside |

The log now gives a child its parent's grant, as it already did the least term. A child that was forked before that grant is then overtaken,
and enters a new generation as any replica would. The rule for anything else that the log keeps for a partition: `Frontier::split` must hand it on.

The first fault had a second way in: a log that returns to its disks from before a grant, with no commit since, notices no loss and lacks that generation too.
So may the log of a cluster that an earlier release restored, since its stores chose their generations by their own clocks. A replica that is ahead of the log
now asks for the generation after its own. The model [gained such a log later](../../checking-recovery-with-a-model.md#a-log-that-forgets-founding-and-rivals).
