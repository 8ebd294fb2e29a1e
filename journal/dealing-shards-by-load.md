# Dealing shards by load

## The problem

Two things made one worker the slowest 1% of everyone. HAProxy's hash gave the busiest of 69 workers 1.6 times the mean,
which no run showed because the simulator dealt evenly. And [equal work took 32% of one machine and 97% of
another](climbing-to-tern.md#330-service-nodes-with-the-whole-population).

## Options

| Option | Verdict |
|---|---|
| HAProxy's `agent-check` scales each worker's weight | On paper. The hash's own unevenness stays: 1.33 with 69 workers at weight 100 |
| Each worker times a fixed piece of work, and shares follow its speed | On paper. It cannot oscillate, but it misses a neighbour on the machine, the tunnel's share and busy users |
| Weights in the cluster's map | The map is a stored type, and every move would be a record that every node reads |
| **The keeper moves shards away from workers that are busier than the mean** | Built |

The map of shards is advice, so it is soft state. Whoever asks for it brings their copy, and a new leader carries on from that.
If nobody asks, nothing depends on it.

*Busy* is the time in which the runtime's threads are not parked. Unlike CPU time it includes what the host, the tunnel or a
neighbour takes meanwhile, and unlike a timer that probes for lag it wakes nothing. It misses time lost while parked.

A shard is priced at its holder's mean. That is more than moving it saves, since a worker has overhead and batches better when
busy, so moves fall short and do not swing. A worker that has just taken shards gives none in the next round, while it loads them.

HAProxy follows through a Lua task that sets a table. A Lua fetch for each request would take a global lock, and a
program beside HAProxy would be one more thing to run.

## What we saw

In the tests' model, with 80 workers that are 70% busy, halving the speed of eight puts them over 130%. Two rounds, which are
5 s, bring all under 90% with fewer than 300 moves. Equal workers move nothing in 30 rounds at any load.

A twentieth of Tern on loopback, with four one-thread workers, of which one was stopped for 6 ms in every 8. One run each, on a
machine with a load average near 60, so only the shape counts. Messages in rooms of 140 to 300, as p50 / p90 / p99 in ms:

| | Before | The first 10 s | The next 15 s | Shards moved |
|---|---|---|---|---|
| Dealt evenly | 28 / 45 / 79 | 52 / 115 / 221 | 30 / 186 / 404 | 0 |
| Following the map | 33 / 60 / 109 | 55 / 94 / 180 | 57 / 93 / 159 | 977 |

The median was worse with the map, where three workers carried nearly everything. We did not separate that from the machine's noise.

## What went wrong

**A restart of everything moved 8,411 shards.** The new keeper first published an empty map, and then one that depended on
which workers had reported first. Readers now ignore an empty map, and the first deal goes round all listed workers in turn.

**Fresh broke for typing**, once simulated devices went back to a restarted worker as they do behind HAProxy. That worker had
not seen one typist start, so it took the end of that notice for no change, and the device kept showing it beside another.
For its first two minutes a worker now counts any ending as a change.

## A failed worker behind HAProxy

This was measured while HAProxy still routed by hash.

From a worker's failure until all 24 polling devices held the next message, in one run of
`cargo test -p halyard --test haproxy -- --nocapture` (HAProxy 2.6, dev profile, a busy 32-core virtual machine):

| The worker is | Time | Its clients see |
|---|---|---|
| Killed | 0.05 s | Nothing, or a failed write |
| Hung | 1.3 s | The same |
