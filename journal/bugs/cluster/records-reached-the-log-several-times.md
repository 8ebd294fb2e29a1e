# Each record reached the log more than twice

Found by a model's reading of the code after the run on 1,000 machines.

## How it showed

It did not on loopback, where an append is answered before the next beat. With real round trips, the seeded simulation had 2.3 copies of each record, and 2.6 with a slow leader. The log drops copies only after it has replicated them.

## Cause

A partition had three appends in flight, and each began at the first unordered commit, so that they could overtake each other. When a round trip took over three beats, the next commits also had to wait for a free place.

## Fix

An append carries only new commits, and joins the node's next ask before its task starts, so appends keep their order. If one fails or is answered short, all are sent again from the first unordered commit.
Only an append that began there can show that the log has lost history. Up to 64 may be in flight.

## Cost

A failed append, or a loss of history, takes one more round trip to notice. The gain is in [the table](../../followers-feed-the-relays.md#the-model).

## Test

`the_leader_sends_each_record_once_and_to_its_followers_alone` in the seeded simulation, which runs the stores' real rule, and the tests in `crates/base/exchange/src/appends.rs`.
