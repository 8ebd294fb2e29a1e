# An alias stayed on a replaced room

Found by the model-run test of [an earlier fix](unrelated-partitions-are-needed.md), which had caused it.

## How it showed
A room was upgraded three times while its alias's partition had no majority. Afterwards the alias named a room in between.

## Cause
Each upgrade leaves a job to move the aliases that it cannot reach. The later jobs could run first, and find none.

## Fix
Just before an alias moves, the job follows the later tombstones. It passes one only if the next room names this as its predecessor, and the sender is ours and may publish that room.

That left a race, which failed one run of CI in seven. A move that had chosen its room could wait at a partition without a majority, be given up, and land
when the stores returned. If that room had been upgraded meanwhile, its own job had found no alias and ended. So each job now also moves the aliases of every later room
that has been replaced. With `--pause` the script showed this race in most plays before that change.

## Test
`tests/known_issues/fixed/rooms/alias_stays_on_a_replaced_room.py`
