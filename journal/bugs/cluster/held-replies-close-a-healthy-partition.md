# Replies that waited for a dead partition closed a healthy one

Found by the model-run test of overload.

## How it showed
1,500 members of an encrypted room on a partition without a majority retried an upload of keys. Their accounts' healthy partition then refused
every write, also after they had all hung up.

## Cause
A reply that waited for its jobs kept one of the partition's 8,192 places for unanswered commands, with no deadline.

## Fix
The place is freed once the commit has its position. The wait for jobs ends after 10 s, when the caller has given up, so such calls do not
pile up in a connection either. The leader forgets those that have ended.

## Test
`tests/known_issues/fixed/limits/retries_close_a_healthy_partition.py`
