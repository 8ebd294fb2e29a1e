# Batches stayed with a slow disk

Found by the model-run test of storage.

**How it showed.** Each read of a leader's files took 50 ms. A returning device waited for 43 to 59 s behind 40 others, beside two idle replicas. Release 0.5.0 took 0.2 s.

**Cause.** A store begins no further read of a batch after 50 ms, and a batch went to a second replica only after 500 ms. So the slow store answered one read in each call, and was never left.

**Fix.** A reply that is cut short after fewer than 16 reads, and not for its size, shows that those took 50 ms. The node then asks another replica for 5 s, which it draws, since the next in order may be dead.
The time of the call would not tell, because at a crowded store it is mostly the wait behind other nodes. A batch of up to four reads goes to a second replica after 50 ms, as a lone read does.

**Cost.** Every 5 s one batch tries the slow store again. If all replicas are slow, batches go round, and each caches the rows.

**Tests.** `a_replica_is_left_if_it_has_time_for_only_a_few_reads` and `a_node_that_has_answered_slowly_is_not_asked_first_for_a_while`.
