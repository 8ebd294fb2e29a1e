# Reads that were only just late were seldom seen

Found by CI. With 80 ms for each read, the leader once kept the lead for 45 s, although a node is late at 50.

## Cause

The node looked ten times a second for a read that was under way and already late. That catches such a read three times in eight, and the reading is the median of five looks. We infer that from the code, since the run logged no readings.

## Fix

A read whose thread was seen to sleep also counts once it has ended late, until the next look. Threads are now looked at from 5 ms on, and not from 50.

## Test

`leader_with_slow_reads_keeps_the_lead.py`, unchanged, and the last steps of `a_read_that_waits_counts_once_it_is_late_and_one_that_computes_after_five_seconds`.
