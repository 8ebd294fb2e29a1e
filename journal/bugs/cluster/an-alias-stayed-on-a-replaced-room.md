# An alias stayed on a replaced room

Found by the model-run test of [an earlier fix](unrelated-partitions-are-needed.md), which had caused it.

## How it showed
A room was upgraded three times while its alias's partition had no majority. Afterwards the alias named a room in between.

## Cause
Each upgrade leaves a job to move the aliases that it cannot reach. The later jobs could run first, and find none.

## Fix
Just before an alias moves, the job follows the later tombstones. It passes one only if the next room names this as its predecessor, and the sender is ours and may publish that room.

## Test
`tests/known_issues/fixed/rooms/alias_stays_on_a_replaced_room.py`
