# Stuck catch-ups took every place

Found by the model-run test of standbys.

**How it showed.** One user asked for 800 full resyncs and read none, and everybody's first sync took 11 s. While a partition was dead, 800 first syncs that needed it delayed all others by 8 s.

**Cause.** A sync node had 64 places for first syncs, which went to whoever came first. A request kept its place for a second, also while it only waited for its own user's memory or for a dead partition. The places of returns and handovers were alike.

**Fix.** All three are now the `Places` that pushes and errands use, so a free one goes to whoever holds the fewest. A request first takes one of its user's own 16. It gives the shared one back when it waits for its user's other answers.
Requests that need a partition which is down count as one asker, who gets at most half.

We did not give the place back at every wait for memory. When the node's whole budget is spent, the places are what keeps a crowd from each reading its free mebibyte.

**Cost.** A catch-up looks up the partitions of its changed rooms. Until the node knows that a partition is down, which takes up to 5 s, its requests are as before. One that could have been answered from memory waits among those that need the partition.

**Tests.** `resyncs_that_their_clients_do_not_read_hold_up_no_other_user` and `first_syncs_that_need_a_dead_partition_hold_up_no_other`, on paused time.
