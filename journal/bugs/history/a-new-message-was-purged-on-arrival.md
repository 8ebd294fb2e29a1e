# A new message on an old branch was purged on arrival

Found by the model-run test of late history.

## How it showed

A server had been offline since before our join. It came back after the room's history had been purged, and its user wrote on the newest event that it had. That message got 200,
was listed nowhere, and other servers got it empty from us. It also happened with nothing withheld, when the message was fetched after a rejoin.

## Cause

The message was less deep than the hole before our join, and that gap had no date. So it was filed there, and whatever was filed below a purge's floor was dropped. Hourly retention
made the same mistake: it took the commit of an event's gap for the event's arrival.

## Fix

[An event's place decides nothing else](../../place-decides-nothing-else.md). A floor keeps the purge's cutoff, and only an event that is dated before it is dropped. Retention counts
from the commit that listed an event.

Cost: a field of format 8 in the floor, and one more read for each fetched event that a purge judges. The text that 0.6.0 dropped cannot be told from what was rightly purged, and does not come back.

## Test

`a_purge_takes_nothing_newer_than_its_date_however_old_a_branch_brings_it` in `crates/store/rooms/tests/rooms/random_gaps.rs`, and the last three tests of `purging.rs` beside it.
