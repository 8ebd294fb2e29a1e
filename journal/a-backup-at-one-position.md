# A backup at one position

## The problem

A backup must be one position with its commit numbers. Reads are as of a position, but most tables keep only their newest
value, so a partition's rows cannot be exported as of an earlier commit. Snapshots taken one after another are no moment
of the cluster: a job that one partition has marked done may have left nothing in another.

## Options

| Option | Verdict |
|---|---|
| Keep a view after every applied batch, and pick the one that matches a later frontier | On paper. A batch holds many commits, and the frontier can fall inside one. |
| Export an earlier view, and replay Raft entries up to the commit | On paper. No pause, but a second way of applying entries, which must cut one in the middle. |
| Hold the log, and take views that may be ahead of it | On paper. Consistent, as a crash is, but it holds commits after its position. |
| Have each leader stop applying, and let the log catch up | Built. |

A leader hands the log only what it has applied. So once all leaders are paused, the frontier moves to exactly their
commit numbers and stays there. The backup checks that equality, and trusts nothing else: the pause ends by itself after
a second, and a failover or an expired pause only costs another attempt. Followers and the partition's code know nothing
of it; the pause is one lock around the write of applied rows.

Ten backups during about 1,400 account creations a second held writes for 90 to 171 ms each, and one of the idle cluster
for 16 ms (eight processes, dev profile, load average 130 on 32 cores).

## Restore

A restore is offline, into empty directories, and founds every group anew. Each node works out a new cluster's first map
from its configuration and imports its own groups, so the shape may change. All three holders import although one would
do: with one, a node that the operator forgot would found its partitions empty. A marker file keeps a half-filled
directory from starting for the same reason.

The cluster's secret is not in the backup, but its fingerprint is. With another secret, old sync tokens would fail their
checksum and get a 400 for ever, instead of a reset.

We feared that to-device cursors, which count per user, would acknowledge messages that reuse their numbers after a
restore. A token of a lost epoch already acknowledges nothing; a test now holds that through a real restore.

## A bug: restoring 20 MB hung

Every restore test passed, and the first restore of 60,000 accounts spun for ever on its fifth node. The import waited for
each write with `futures`' `block_on`, on a thread of tokio's. Tokio gives a task a budget of 128 operations, and then
its channels report "not ready" until the task yields, which this one never did. The tests' backups were too small to
use the budget up. The wait is now outside the budget, and a test imports with none left.

## A bug: a partition founded twice

The same restore's log showed 18 foundings for 17 groups. The founder dropped its seed in the write that adopted the rows,
and switched to those rows only after the sync. A peer that asked in between saw neither seed nor history, and founded
the group from its own seed. The seed is now dropped after the switch.

## Figures

Measured with `cluster up`'s eight processes and 16 partitions, while `halyard admin accounts import` made 60,000
accounts and then after it (dev profile, one run, on a 32-core virtual machine at a load average of about 85):

| | Result |
|---|---|
| Writes held, in ten backups during about 3,200 account creations a second | 16 to 58 ms |
| `backup` of 60,000 accounts, 19 MiB, while idle | 0.5 s, with writes held for 5 ms |
| `restore` of 60,000 accounts into all six data directories | 2.3 s |
| From the next start until the status is in order | 1.7 s |
