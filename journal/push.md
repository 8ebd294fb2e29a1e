# Push, off the path of a message

**Problem.** Phones need a push for each event that their user's rules pick. A plain message writes no row for each
member, and that had to stay so. A server with no pushers was to do no work for an event.

The options were weighed on paper. Only the chosen one was built.

| Option | Verdict |
|---|---|
| The room's commit queues a row for each member with a pusher | A message would cost by the size of its room, and the room's partition does not have the rules |
| Each pusher runs `/sync` inside the worker, and its token is the cursor | The least code. But a sync acknowledges to-device messages, which the real device would then never get |
| One task for each room, which judges all its members | Shares the reads in a large room. It needs a cursor for each room and pusher, or one dead gateway holds up a room |
| **One task for each pusher, woken by thin records, with one stored position** | Chosen. A gateway delays only itself. It costs reads for each pusher and event: two to five |

## Sharing the reads

`sim time pushers` sends 100 messages to 200 pushers in 10 s. At five reads for each pusher and event, it cost the stores 8, 9 and 11 s
of CPU and the workers 10, 11 and 13, with the cluster's idling and a bystander included.

The third option would share those reads, but with a cursor for each room and pusher. Remembering replies shares them and keeps the
one cursor. The catch is that two pushers never asked the same question, since each read from its own cursor to its own frontier.
So a pusher now notes the positions of a room's first and last record that are due, which are the same for all who are level.
Rules and the user's own member event are filed under the position at which a record last named the user.

In turn with those runs, on a busy machine, the stores took 3, 4 and 5 s and the workers 5, 8 and 8. The two workers held 105 to 130 MiB
more. A bystander's p99 did not tell them apart: 65, 50 and 26 ms before, and 80, 63 and 22 after.

On a quiet machine, 2,000 pushers got 20,000 pushes a second, for 30 µs of the stores' CPU and 200 µs of the workers' each. A
bystander's p99 was 61 ms, against 23 with 200 pushers. So push shares the workers' cores with deliveries, though no delivery waits for it.
That is the best case for sharing: in two-person rooms only the user's own reads are saved. One read for each notification stays,
because it is what stops a push after a logout.

## How a node hears of a new pusher

The first idea was a special hint in the commit's thin record. Every node would then read every record for push, with or
without pushers. Instead the commit leaves a job, which calls the slot's owner until it succeeds. The owner passes the fence
before it checks that the slot is its own, so a later owner's list has the pusher. A node lists its slots' pushers when the slots
change, or when it has skipped a version of the map. It follows the records only while it has a pusher.

## The cursor

It is stored within 2 s of a push. If events were judged and none was pushed, it is stored within a minute: otherwise a
failover would judge old events by newer rules, and unmuting a room would push its past.

## Private gateways

No new setting. A peer listed by the operator is already the one exception to the rule on private addresses, so a gateway
is listed the same way.

## Threads

A reply writes one more row, under its place in the room. `/threads` walks those backwards and keeps each that is its
root's newest as of the reader's position. One row for each thread would make the walk shorter, but could not answer for
a reader who has left. The first version looked at each root only once, and lost a thread whose last reply was redacted.
Counts are not stored, because they differ by whom the reader ignores.
