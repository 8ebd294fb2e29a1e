# Confirming a sender's token

A write must be refused if its token's logout was acknowledged before it began. So every write passed the fence first.
On 52 one-core machines a message took 62 ms to arrive, on average. The nodes' own metrics put 30 of those between the store
and the log, 5 in fetching the body, and **24 in that fence**, with one level of relays. Each level adds to it.

| Option | Verdict |
|---|---|
| The fence | The first design. It remains for clusters without relays, where it is one round trip that all requests share |
| Trust a fence of the last 250 ms, and make logouts wait that long | On paper. It costs nothing, but a paused virtual machine whose clock stops would accept a dead token |
| Write while the fence is under way | On paper. A replicated commit cannot be taken back |
| Let the room's partition check, and make a logout visit every partition | On paper. One partition without a quorum would stop all logouts |
| **Ask the leader of the account's partition, which confirms with a quorum** (`9576046`) | Chosen, for messages and to-device messages behind relays |

The leader answers from all that it has replicated, ordered or not. That is safe one way only: a logout that was
acknowledged is certainly there. So only "yes" is taken from it. "No", an error or 50 ms of silence fall back on the fence,
which also keeps users sending while their account's partition is down.

| One run each | At the leader, mean ms | A fence, mean ms |
|---|---|---|
| 55 service nodes, stores 66% busy | 5.6 | 28 |
| 212 service nodes, saturated | 8.3 | 28 |

The first column leaves out the call's own round trip, of 2 to 4 ms. The price is a call and a round of heartbeats for each
message, about a tenth of a store's packets. After a restart that was wasted on a backlog: stores answered 171,000 of
these checks in 139 ms on average, long after the workers had given up. So a worker now has at most four under way, and
the rest share a fence.
