# Letting typing and receipts wait

On a one-core machine a response took 77 µs of the worker's CPU, and each packet about 55 µs more in the network's
tunnel. Making responses cheaper cannot touch the packets. But a third of Tern's deliveries are typing, receipts and
markers, and the design lets the first two wait.

| Option | Verdict |
|---|---|
| Wake at once | The first design |
| Wake a room at most twice a second, the first time at once | On paper. With random arrivals it saves about half as much |
| Wait only while the worker is busy | On paper. It needs a threshold, and behaves differently under test and under load |
| Always wait | On paper. Two people who type to each other would notice, and a quiet room has no message to wait for |
| **Wait 500 ms in rooms of more than 20 members, unless something else wakes the room** | Chosen (`2ffad7d`) |
| Also hold back messages in rooms over 300, whose goal is 500 ms | On paper. About 7% fewer responses in Tern, for slower messages |

Only the wake-up waits. The change is in the room at once, so any answer made meanwhile has it, and a new request gets it
without waiting. A second would merge more, but the wait and a failover of a second must fit inside the promised two.

`tern.toml` at 0.029 for 15 s, with two workers and the same 8,657 writes. One run each.

| | At once | Waiting |
|---|---|---|
| Responses, without initial syncs | 131,989 | 108,872 |
| Typing, receipts, markers and keys: p50 and p99, ms | 6.5, 15 | 354, 510 |
| Messages in rooms of 140 to 300: p99, ms | 16 | 12 |

That is 18% fewer responses, where arithmetic on Poisson arrivals had said 14%. The price is that **these deliveries miss
a p99 of 100 ms by design**. We read that goal as one for events and to-device messages.

## Every worker hears all typing

A worker keeps the typists of every room, because it may start to follow one at any moment. Twice a second it looks for
those whose time is up. Each room's list was an allocation of its own, so with Tern's 7,300 notices a second of two
minutes each, that search would have been a cache miss for each of some 100,000 rooms. Short lists now lie inside the map.
We found this by reading, and did not measure it.

## Two costs that grew with the cluster

We found both by reading, before a run with 480 workers. The runs on separate machines had been too short for the first:
the simulator's notices last two minutes.

**Every worker ended every forgotten notice.** Three seconds after a notice ran out in a room that nobody follows, each
worker appended its end, until it heard of another's. With a sweep every 500 ms and 40 ms to hear, 420 workers would make
33 copies, and about 33,000 records a second: more than the whole load. Now a worker takes that duty in one sweep out of
as many as there are workers. All make the same record, so the log drops the copies that remain. An owner for each room
by hashing would also do, but a dead owner's rooms would wait for the map.

The record's id first came from the notice's. Another change stopped the log from passing ids on, so every ending looked like a
copy of the first. Reading caught that, and so did the fault check. The id is now the notice's position.

**Eight workers looked up every typed-in room**, to see whether another server should hear of it: 1,250 calls a second each.
The worker that takes the notice already asks the room's partition whether the user is a member. It now asks for the
servers in the same packet, and marks the record.

## When a notice runs out

The fault check twice saw a notice of one second shown after its time.

| Seen | Cause | Change |
|---|---|---|
| For 4 s, while the log's disks were full | Running out is a record, and the log took none | An answer leaves out typists whose time is up. A device that already has the list still learns of the end from the record |
| By a worker that had been cut off for 3 s | It counted the time from when it heard | It counts from its last call to the feed that left nothing behind |

For the second we weighed a time in the record, which needs clocks that agree, and a weaker promise. Counting from the last
call needs neither, but ended notices up to 200 ms early on a quiet feed, which the check also caught. So the first 250 ms
of a record's apparent age do not count. A relay that lagged steadily hid its lag from this count, until
the exchange made each call a fence. `links_that_lag_steadily_make_no_record_seem_newer` in `crates/base/cluster/tests/simulation` holds that.

## Late signals do not wait

We had reasoned that a failover of a second plus 500 ms fits in Prompt's two. A saturated worker is later than that. On
[1,000 machines](climbing-to-tern.md#1000-machines-3-log-90-relays-280-stores-497-workers) the one breach in ten minutes at the
peak was a receipt that took 2,282 ms, and on 120 overloaded ones 15 of the 32 that the logs kept were receipts or typing, none over
2.4 s. Now a signal that is 500 ms old when the worker has it wakes the room at once. A test holds that; those runs were not repeated.
The price, which we have not measured, is that a worker so far behind stops merging signals and makes more responses.
