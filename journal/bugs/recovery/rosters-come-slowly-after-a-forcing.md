# A partition that was lost soon after a forcing stopped every sync at a new worker

A known limit of [rosters in the log](../../rosters-in-the-log.md), which had no test.

## How it showed
Three of six stores died 3 s after a forced recovery. A worker that started then served nobody.

## Cause
A new epoch has no rosters, and the log's leader read one a second. With 256 partitions that takes over four minutes.

## Fix
It reads all that it lacks at once, eight side by side. A partition of which no copy has answered since the new epoch began still stops such a worker,
since nothing that is running then knows who has a room there.

## Test
`tests/known_issues/fixed/recovery/lost_partition_stops_all_after_a_forcing.py`
