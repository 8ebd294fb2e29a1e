# A purge ended while the room's aliases still resolved

Found by the model-run test of recorded requests.

## How it showed

With two of four stores dead, `rooms purge` exited with 0 and no warning, and 8 of 10 aliases still gave the room's id. They went once the stores were back.

## Cause

A job deletes the aliases. So that an unrelated partition cannot hold up a purge, the reply does not wait for it while any partition is down. One copy is enough to resolve an alias.

## Fix

The command then asks each partition. It names the aliases that stay and exits with 1. If a partition has no copy up, it says so and exits with 0, since nothing there resolves.

The admin API's deletion stays `active` while the job is queued, and the request that waits for it gets 503. That needs no new row: the queue is the record. Members leave meanwhile.

The same step takes the room out of each bridge's directory. It had left only the server's own, so a room that was unblocked and joined again came back in the others.

## Test

`purge_is_silent_on_aliases_that_stay.py`, `deleted_room_keeps_an_alias.py` and `a_shut_room_leaves_the_directories_of_bridges_too`.
