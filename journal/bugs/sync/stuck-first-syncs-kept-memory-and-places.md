# First syncs that needed a dead partition kept memory, and invitees' kept places

Found by the model-run test of limits.

**How it showed.** While 120 first syncs of 1 MB waited for a dead partition, another user's pages of 500 KB got 429 after 20 s. With 800 invitees of such a room, another's first sync took 9 s.

**Cause.** Such requests counted as one asker for places, but each as its own for memory, and a failed attempt kept its memory until the next began. Only joined rooms were taken to be needed.

**Fix.** They count as one principal for memory too, and an attempt holds none while it waits for a place. Invites and knocks count as needed, and so do left rooms if the filter asks for them.

**Cost.** While a partition has lost its majority, a node builds four large first syncs that need it at a time. A former member's first sync looks its filter up once more.

**Tests.** `first_syncs_that_wait_for_a_dead_partition_leave_memory_for_others_answers` and `first_syncs_that_need_a_dead_partition_hold_up_no_other`, on paused time.
