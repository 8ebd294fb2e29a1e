# A full log stopped reads

Found by the model-run test of limits.

## How it showed
While the log's disks were full, ten receipts or ten writes of one piece of account data made reads of them get 429 until there was room, also in other members' syncs.

## Cause
Stores go on committing while the log orders nothing. Receipts, account data and the count of a user's key changes kept only their last eight values, so the value at the horizon was lost. The reader was told to come back with a newer horizon, and none came.

## Fix
Every table of that kind now keeps an undo copy of a value that it drops before the next one has been ordered. So does the ring of account data's contents.
The first attempt kept copies for 1,024 ordered commits, as other tables do. That made frequent receipts and read markers dearer, and a reader who is merely behind can ask again.

## Cost
Writes cost no more rows while the log keeps up. A scan of these tables takes one more seek, for the copies.

## Test
`a_receipt_is_read_as_it_was_however_many_await_the_log` and `a_piece_and_the_keys_are_read_as_they_were_however_many_writes_await_the_log`.
