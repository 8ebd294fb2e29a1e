# Unfinished heads and sliding syncs took a node's memory

Found by the model-run test of lying servers, beside the fix of [idle connections](idle-connections-took-a-nodes-memory.md). A stranger's 9,000 unfinished requests with 60 KB queries took 2.1 GiB. 0.6.0 has it too.

## Cause

Only a body that the router read was charged. A head was charged to nothing, while it arrived or while its body did. A sliding sync's body bypasses the router, and waited uncharged for 75 s.

## Fix

Each of those waits goes through `Arrival::wait`. After 250 ms it charges what the connection holds beyond 16 KiB to the sender's share of the budget for bodies, and after 30 s it gives 408.
A head that `hyper` has read counts three times, which is near the 0.2 MiB that each such connection took.

A whole head counts for its token's user, or for the address that a proxy names. An unfinished one can only count for the peer. That does not hurt a proxy's clients, since a head that is prompt or small is free.

A slow sliding sync could have been handed to the router. We did not try it, since its poll would then park with `hyper`'s buffers.

## Cost

A request that is whole when it is first read meets none of this, and a connection is no larger. A slow request with a head of over 5 KiB gets 429 while its sender's share is spent.

By reading, a head is still not charged while its request waits for something else than its own bytes, or while an upload arrives.

## Test

`idle_connections_take_a_nodes_memory.py --heads`, and `a_client_that_goes_quiet_is_dropped` for the 30 s.

We later parked 2,000 polls with a header of 60 KB each, and as many with such a query. The node did not grow.
