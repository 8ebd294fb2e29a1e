# Made-up threads ended a room's syncs

Found by the model-run test of limits.

## How it showed
A member on another server sent 720,000 receipts, each for another thread. Every sync of the room's members then got 413, also after a ban.

## Cause
Another server's receipt may come before its events, so its thread was never checked, and a read gave all receipts of its range.

## Fix
A user of another server keeps receipts for the newest 100 threads of a room. A read gives at most those, and 2,000 of all such users together, so neither many users nor receipts that are stored already can swell it.
What it skips does not count against the reply's allowance. Refusing unknown threads would not have sufficed, since real roots are cheap too.
The first attempt found the oldest thread by a scan, which has to step over every deleted one until the next compaction. A ring of 100 rows replaced it.

## Cost
Clients do not show where such users have read in older threads. The first receipt for such a thread takes two more rows, in tables of format 8. Receipts that were stored before the finalize stay on the disk, and a first sync steps over them.

## Test
`a_user_of_another_server_has_receipts_for_only_the_newest_threads` and `a_read_holds_a_bounded_number_of_other_servers_threads_and_every_other_receipt`.
