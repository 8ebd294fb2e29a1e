# Two kinds of rollback go unnoticed

Found by a model-run review of recovery. Neither was reproduced.

## How it showed

By reasoning:

- The log's machines return to a snapshot of their memory too. The leader goes on in its reign, so a token from after the snapshot is
  accepted once the log has passed its position.
- A rolled-back log lacks only commits whose positions their partitions had not recorded, and the stores restart too. Those commits are
  ordered again, but a read before that misses them.

## Cause

In the first, every witness but the client has gone back. In the second, the partition cannot tell such a commit from one that was
never acknowledged.

## Why it is still open

No fix was built. The first needs a hash of the history in each token, and that hash at every position, while the log keeps no records.

For the second, a replica could refuse reads after a whole restart until the commits that it started with are ordered. A log with
full disks always has such commits waiting, so that would stop the reads that are promised then.

## Test

None.
