# One queue for all peers

## The problem

At peak we commit 5,000 events/s, and an event may be owed to 39 servers. What is owed must survive any crash, a dead
server must delay nobody, and the cost must be small next to sync's.

## What is stored

| Option | Verdict |
|---|---|
| A row for each event and destination | On paper. Up to 195,000 replicated writes a second, and as many deletes. |
| Only "this room has news" for each destination, letting the peer fetch the rest | On paper. Smallest, but Synapse fetches few missing events before it falls back on state, so its users would get gaps after every outage. |
| One row a commit, naming its destinations, and a cursor for each destination and partition | Built. One blind write in the commit itself. |

The price is that a server which is catching up reads past rows that are not for it. Cursors skip ahead while a server is
owed nothing, so this lasts only as long as the outage did.

## Who sends

We first meant to hash each destination straight onto the sync nodes. But a node cannot know that it owns nothing
without reading the queues, so 100 sync nodes would each read every row. Destinations now hash onto eight slots, and
slots onto nodes: at most eight readers, however large the cluster. Those eight carry more load than the others.

There are no leases. Cursors only move forward and receivers ignore repeats, so two owners do no harm. A property test
runs two senders that stall, crash and save at random against a real queue, and checks that everything arrives in order
and that the queue ends up empty.

A new owner must find the destinations that are owed something without scanning a dead server's week of rows. So a save
also records how far the queue was scanned, and each cursor records the newest row that names its server.

## Signing without parsing

A request's signature covers its body as canonical JSON. `ruma` parses the body to get that, which would parse each event
once for each destination. We store payloads in canonical form and join strings. A test has `ruma` verify the result.

Reading `ruma`'s code showed a second reason: its canonical JSON has no fractions, but to-device content may. One such
message would have failed the whole transaction, which the sender would then repeat for ever.

## Pace

Elsewhere we batch without timers, sending what has gathered when the last batch returns. That fails here: a near peer
answers before anything gathers, so each event costs 39 signatures and 39 requests. Transactions to a server now start
50 ms apart, and a busy queue is read every 25 ms. A quiet server still gets its event at once.

Cores used by `halyard serve` for 200 events/s in 100 rooms, in three alternating runs on a heavily shared machine:

| | Cores |
|---|---|
| No other server in the rooms | 0.5, 0.6, 0.6 |
| 39 in each, unpaced | 1.9, 2.0, 1.7 |
| 39 in each, paced | 1.5, 1.6, 1.4 |

We had hoped for more. A profile is flat, with thread wake-ups first and signing at about a tenth. The gain should grow
with load, since transactions that are not full are capped at 780 a second for 39 servers. We have not measured it at peak.

## Payloads that a server will not take

Retrying a 400 for ever blocks everything behind it, so we halve the transaction until one payload is left and drop that.
The first version would have emptied a queue into a misconfigured proxy that answers 400 to everything. We saw that on
rereading, not in a test. A refusal now counts only if the same server accepts an empty transaction.

## Backing off

Doubling up to a cap makes a short outage cost up to its own length again. We wait a quarter of the time that the server
has been failing, and not at all once it calls us. The call may land on any node, which passes the word to the owner.

## Bounding the destinations

The sender kept a task and a backlog for every server that it had ever written to, and `/sendToDevice` can name any
server. Reading the code showed it; no run had enough names to notice. Idle destinations are now swept, and a new owner
loads only the cursors that are still open. The property test sweeps at random moments, and everything still arrives in
order.

That leaves made-up names, which fail and were retried for seven days each. We weighed three bounds on paper:

| Option | Verdict |
|---|---|
| Limit the servers in one request, or a user's rate of them | Any limit that lets a room key reach a large room allows millions of names in seven days |
| A cap on all failing destinations | Made-up names would push out real servers that are down, and lose their events |
| **A cap on failing servers whose keys we have never held** | Chosen. We hold a key of every server whose events we have, so those lose nothing |
