# The feed

## The problem

Every worker must see every record once and in order, through any change of source. It must also know when it is cut
off, because silence and "nothing changed" look the same.

## Pull, not push

A reader asks for "whatever follows this position", and the source holds the call until there is something.

| Option | Verdict |
|---|---|
| Sources push to subscribers | On paper. It saves up to one round trip a hop under load, but needs a queue, flow control and a resume protocol for each subscriber. |
| Readers long-poll | Built. Sources know nothing about readers, batches form while the last reply travels, and failover is the same call to another node, so the routine that hedges reads also moves the feed. |

Push is the thing to try if the p99 on real machines needs those milliseconds.

## What a beat proves

An empty reply is a beat. The leader gives one only after a quorum has confirmed it (every 100 ms), and a relay only on
getting one from above. A source answers with a beat that came *after* the call did, never a remembered one. Otherwise
a worker could stay "in touch" for ever by asking cut-off relays in turn. A lease would save ten heartbeat rounds a
second, but would rest on clocks.

Beats decide only when to refuse. Freshness comes from the fence, which is its own round trip to a quorum. `Feed::fresh`
batches the fence *and* the wait for its position, so a sync request pays one queue push and has no timer of its own.

## The tail is not on disk

The log stores only the frontier. Records live in a 32 MiB tail that every replica builds as it applies them, so a new
leader has it already. Storing it would add a write and a delete for each record, and would help only a worker that
outlives a restart of the whole log while behind. That worker reloads, and its tokens stay valid.

Only the log may tell a reader that it has fallen off the tail. A relay that has just started has a short tail, and
would otherwise make every slightly late worker drop its caches. It passes the request upward instead.

## The tree

Relays are ordered by name. The first four (eight at first, until [the leader saturated](climbing-to-tern.md)) read from the log, and each later one from an earlier one, six to a
parent. We rejected hashing for relays' parents on paper: two relays with different versions of the map could pick each
other. Order by name cannot loop, whatever the maps. [Other nodes are dealt out in turn](dealing-out-relays.md).

## A first load figure

Three log nodes, 12 relays and 100 readers, one thread each, over loopback on a shared 32-core machine; `opt-level = 2`
with debug assertions. One writer kept up 24,000 records/s for 10 s, one append at a time, while every reader fenced,
waited 5 ms and fenced again. In three runs, from the start of an append until one reader had it took 3.4 to 3.6 ms at
the median and 4.9 to 8.0 ms at p99. The leader's thread was 77 to 85% busy, a relay's 13 to 34%, a reader's about 4%.

We take the leader's figure to be mostly fences: with no network delay, batches without timers stay small and go round
as fast as the CPU allows. That is unconfirmed. Allowing one quorum round at a time instead of two made no difference
that we could tell from noise (85% and 44%, the second with half as many batches).
