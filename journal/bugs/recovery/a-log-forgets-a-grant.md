# A log forgot a grant

Found by [recovery's model](../../checking-recovery-with-a-model.md#a-log-that-forgets-founding-and-rivals), and first filed as a limit.

## How it showed

The log's disks went back to before a grant. It then ordered the commit of a leader that the grant had fenced off, or granted the same generation to an
older disk. Either can lose an acknowledged write.

## Cause

Only the log knew of the fence, and any replica that believed that it led could prove a restarted log.

## Fix

After a whole restart, three rules hold. The model finds a fault without any one of them.

| Rule | Holds from |
|---|---|
| The log orders no commit of a partition until it has heard that partition's leader | The upgrade |
| A leader is heard only after a round trip to its quorum | The upgrade |
| If it is in a generation that the log lacks, it first has the log record that as a grant | Format 6 |

Teaching the log a generation had been rejected, since a replica could take that grant for a fresh one. It no longer can: one that hears too few peers
[does not petition](an-old-log-vouches-for-old-stores.md) a log that is unproven.

## Cost

A partition that gets its leader after the others writes only after the next audit, which is within 1 s, or 3.5 s while a store hangs.

## Tests

`a_log_that_forgot_a_grant_never_orders_what_an_old_leader_sends`, in which the test plays the old leader against a real log and stores. The model's
`a_replica_that_is_ahead_of_a_log_which_forgot_its_grant_is_safe` no longer assumes the two cases away.
