# A mailed link and a new list needed an unrelated partition

Found by the model-run tests of accounts and of clients.

## How it showed

With one partition of eight down, a fifth of a healthy user's mailed links got 503. Whoever had once left a room on that partition could open no `/v4/sync` connection.

## Cause

A link's confirmation is kept on a shelf that follows from its `sid`, and so on any partition. A list that could not tell kicks from leaves in time for its count made the same read again, with no limit.

## Fix

The `sid` is the first of a series whose shelf is on the address's own partition. Putting the address into the `sid` would have changed the form of links.

For the list, we first let a list that could not read its kicks and bans send none, and took the bit of its `pos` that doubts the count for the debt. A second model, reading that, saw two ways to lose the debt:
a changed ignore list flips the same bit, and a narrower next range leaves the wider window counted as told. A kick would then never be sent, which is worse than a 503, so we undid it without playing either.

From format 8 on the `pos` has a mark of its own for that debt. A list passes over the rooms whose partitions are down, and sets the mark. The first answer for which none is down tells every kick and ban that
any list has ever reached, and clears it. Release 0.6.0 would drop the mark, so until the finalize such a list waits.

## Cost

A request for a mail hashes once for each partition, on average. After a split, a repeat of it may get another `sid` and mail. A kick that was told before such an outage is told again after it.

## Test

`fixed/accounts/mailed_link_needs_an_unrelated_partition.py`, and `a_kick_on_a_partition_that_is_down_holds_up_no_list_and_is_counted_later` in `crates/sync/worker/tests/sync/sliding_stable.rs`, which narrows the range and changes the ignore list meanwhile.
