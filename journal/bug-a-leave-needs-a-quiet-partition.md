# A leave in a healthy room makes syncs need a quiet partition that is down

Found by the model-run test of sync. Open.

## How it showed
Ann and Bob shared two encrypted rooms, and the partition of one had no replica. Bob left the other, and Ann's syncs got 503.

## Cause
Bob belongs in `device_lists.left` only if he is in none of Ann's other encrypted rooms. Only their partitions know.

## Fix
None. Each way that was weighed trades the wait for something worse, and none was built.

| Way | Costs |
|---|---|
| Leave him out of `left`, or put him in `changed` | A wrong answer, where a failure is promised to cost only time |
| Note the debt in the token, and tell `left` later | The answer between breaks Fresh, and every later one tries the dead partition again |
| Keep the members of every encrypted room on each worker that follows it | A read of all members of each such room at every load, which is what made [a leave slow](bug-leaving-a-room-read-far-larger-ones.md) |

## Test
`known_issues/sync/leave_needs_quiet_partition.py`.
