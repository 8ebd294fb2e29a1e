# Placing replicas

## The problem

A lost store's replicas must be rebuilt without an operator, and soon, because a group with one node dead waits if a
second restarts. But each move copies a partition over a link that carries about 33 MB/s.

## Options

| Option | Verdict |
|---|---|
| Rendezvous hashing of partitions onto live stores | On paper. It needs no state, but 48 replicas hash unevenly onto a few nodes, all moves start at once, and two of a group's three replicas can change together. |
| Placement written in the map, improved a step at a time | Built. |

The keeper runs on the log's leader every 250 ms. Planning is a function from the map and the heartbeats to the next
map, and the log's own group goes through the same function. A property test applies random additions, losses and
drains, and checks that planning comes to rest, never takes two replicas from a group in a step, and ends with the
stores within one replica of each other.

## Choices within it

- **The map records a move until the group's leader reports the new voters.** A new keeper therefore knows how many moves
  are under way, and readers still know the old replica.
- **No leader, no move.** A group without a quorum cannot change members. Planning for it would use up the budget of
  moves and hide where its data is.
- **Dead after 3 s, lost after 15 s.** Both are guesses. Failover waits for neither: callers pass over a silent node in
  300 ms. The second trades needless copying after a slow restart against time spent with two copies.
- **Silence is counted in the keeper's ticks**, from zero in each new leadership. A leader that wakes from a pause, or a
  cluster that restarts whole, declares nobody lost.
- **When a preferred leader dies, the node that Raft elected becomes the preferred one**, so that one failure costs one
  interruption. Evening out then moves one leadership a tick.

## Limits

Balance counts replicas and leaderships, not bytes or load, and knows nothing of racks. Leaders are evened out by single
swaps, which can come to rest with two nodes that share no group more than one apart.
