# A full log stopped reads

Found by the model-run test of limits.

## How it showed
While the log's disks were full, ten receipts or ten writes of one piece of account data made reads of them get 429 until there was room, also in other members' syncs.

## Cause
Stores go on committing while the log orders nothing. Receipts, account data and the count of a user's key changes kept only their last eight values, so the value at the horizon was lost. The reader was told to come back with a newer horizon, and none came.

## Fix
Those tables now keep undo copies, as all others of their kind did. A value is kept until 1,024 later commits have been ordered, however often it is overwritten.

## Cost
A key that is written eight times within 1,024 commits of its partition takes one more row for each seven writes. Account data that is written as often takes a copy of its old content at each write. The copies are swept.

## Test
`a_receipt_that_is_overwritten_after_the_horizon_is_read_as_it_was` and `a_piece_and_the_keys_are_read_as_they_were_however_many_writes_await_the_log`.
