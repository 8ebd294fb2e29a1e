# A dead partition's pushers took every place

Found by the model-run test of pushes, bridges and other servers.

**How it showed.** A sync node restarted while a partition was dead. With 500 pushers in its rooms, none of 20 other users had a push after 90 s.

**Cause.** A pusher took a place of its account's partition, and kept it while its rooms were loaded from the dead one.

**Fix.** It keeps that place only until a partition that it needs is down. A starting pusher then goes on without its load. One that must have those rooms waits for a place of the dead partition.

**Cost.** Each pusher that holds such a place looks four times a second whether a partition is down.

**Test.** [`dead_partitions_pushers_hold_up_everyones.py`](../../../tests/known_issues/fixed/containment/dead_partitions_pushers_hold_up_everyones.py).
