# Dealing out relays

**Problem.** A relay's time goes on packets, so its load follows its number of readers, and the busiest relay sets the
latency of all below it. Each node must pick its relay from the map alone, or from its file before it has a map. The
options were weighed on paper.

| Option | Verdict |
|---|---|
| Rendezvous hashing | The first design. With a handful of readers for each relay, the busiest gets about twice its share |
| In turn, by rank in the map | Even, but each node that joins moves all those after it, and a starting node does not know its rank |
| The map's keeper assigns them | Even, but a starting node has no map |
| **In turn, by the last number in the node's name** | Chosen (`e2003fa`). Even for numbered nodes, and it needs only the list of relays |

A name without a number is still hashed, and so are second choices, which spreads a dead relay's readers over the others.

A dead relay keeps its place in the tree, so that only its own readers move. Adding, draining or removing a relay moves most
nodes. That is cheap, since a relay holds nothing for its readers.

A unit test deals 420 workers to the 84 leaves of 100 relays, and each gets five. We did not measure this change apart from
[the others made with it](a-crowd-at-the-log.md#result).
