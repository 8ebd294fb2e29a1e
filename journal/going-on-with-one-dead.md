# Going on with one machine dead

## Problem

A replica that starts cannot know that its disk is not old, so it asked both its peers. With one machine of three dead, the restart of a second was
therefore a total outage until an operator forced recovery, which resets every client. After a power cut that one store of twelve did not survive, every sync
stopped, because no worker could get the rosters of that store's partitions.

The starting replica needs a witness outside its disk, who was told before anything that it did could count.

## Options

| Option | Outcome |
|---|---|
| Trust a folder that is no copy | Rejected. A snapshot of the filesystem looks like the original |
| Heartbeats or a count of starts, kept by peers | Rejected. A copy can be made after the last of either |
| **The log, for partitions** | Chosen. It already holds the hash of each partition's last acknowledged commit |
| **A pledge, for the log** | Chosen. The log has no witness |
| Pledges for partitions too | Rejected. They do not survive a power cut, so grants are needed anyway, and each pledge has a price |
| **Five voters for the log** | Already there. With grants, a power cut mended itself, until that [proved unsafe](bugs/recovery/an-old-log-vouches-for-old-stores.md) |

## Grants

The first idea was that the two simply go on, and let the log's running hash choose between their next commit and the silent one's. That loses
nothing, but if the silent one wins, the majority holds a history that the log refuses. So the log decides first, and each record names its generation. That is one byte.

| Detail | Why |
|---|---|
| A generation, not a higher term | The silent replica and the forgotten life may have reached any term |
| The grant names a Raft log | It fixes the voters, and spares every other replica the comparison of hashes |
| A running peer stops Raft and asks again | One path admits every replica, so nobody has to be invited |
| Each start needs a later grant | The replica may have forgotten part of the current generation |
| A request for bodies names the generation | It had carried only commit numbers, which a replica that was left behind may use for other commits |

One bug came from telling the peers of a grant by having them enter its first term. During a forced recovery that made a peer take a rival for
an old replica of its own history, and wait for ever for that one's log. A nudge now carries no term.

## Pledges

The first version was void under any other membership entry. But adding a learner writes one, and a leader can begin a change just after its peer has stopped.
The group would then have waited exactly while its dead member was being replaced. A pledge now speaks for its three voters, also as the old side of a change.

A restart does not spend the pledge. The new process is bound by it, so a node that crashes again and again keeps coming back.

The price is that the giver cannot turn to the shunned peer while the keeper is dead. That matters only if the peer was cut off or paused, since one that
restarts needs the keeper anyway. A shorter silence would cover more crashes, and pay that price more often. The 15 s were not tuned. [Arbiters](bugs/recovery/two-running-log-nodes-wait.md) later lowered that price.

## Rosters

| Option | Outcome |
|---|---|
| The log keeps every roster | [Built later](rosters-in-the-log.md). It alone would survive the loss of all copies, but gives the log a row for each user and partition, to be seeded after each upgrade and restore |
| Workers save theirs | Rejected. A power cut loses the newest members |
| **Any one copy that holds the log's last commit** | Chosen. It adds the users whom its unapplied entries name |

## Results

Debug builds on four busy cores, under load on 16 partitions, one run each. Before, the last three did not serve again without an operator.

| Case | Everyone is served after |
|---|---|
| Power cut, and one of twelve stores stays away | 5 s, for those who need none of its partitions |
| One of three machines is dead, and each other restarts | 2.0 and 1.7 s |
| The same with separate nodes: a store; a log node | 0.6 to 0.8 s; 1.6 to 1.9 s |
| Power cut with five log nodes, and one machine stays away | 4.9 s |

[The model](checking-recovery-with-a-model.md#grants-pledges-and-changes-of-members) checks both protocols.
