# An immediate retry of `createRoom` makes a second room

Found by the model-run test of the fixes to delivery.

## How it showed

A client hung up just before its answer was due, and retried at the same worker. 275 of 593 retries made two rooms.

## Cause

Not traced. The retry may read as of before the first try's note. Some cases may be answers that had just been written.

## Fix

None was tried.

## Test

None. A script must first tell those two cases apart.
