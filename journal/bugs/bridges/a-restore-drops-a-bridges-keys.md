# A bridge was not told that a restore dropped its one-time keys

Found by the model-run test of connectors.

## How it showed

After a restore nobody could claim a key of the bridge's device. The last count that it had been sent was 50.

## Cause

Keys from before a loss are dropped only when next used. A sync shows their count as zero, but a bridge hears only of commits.

## Fix

Each loss that the log records has the courier [brief](a-returning-bridge-misses-new-devices.md) its bridge, which also queues its devices' counts. The stored transaction names the last briefing, from format 6 on.

## Test

The finder's script, on real processes.
