# A log on old disks lent a short roster, and a sync lacked a room

Found by the model-run test of recorded requests.

## How it showed
The log returned to copies from before Ann's first join on a partition, whose stores stayed down. Her first sync got 200 without that room.

## Cause
A roster was taken for whole if it reached the log's last commit of that partition, though the log was not sure of having the last.

## Fix
The log lends the roster of such a partition only if the data folders show that it is no copy. A single replica lends none, and a
worker does not take the partition for empty because the log knows no commit of it.

## Cost
After a start on copies with a partition down, nobody can sync until that is back or recovery is forced. A return to snapshots of the filesystems looks
like a power cut, and has [a fix of its own](an-old-log-hides-a-dead-partitions-room.md).

## Test
`tests/known_issues/fixed/recovery/old_logs_roster_hides_a_room.py`
