# Routes for bodies and commands

Two kinds of traffic go between any worker and any store: bodies one way, and commands the other. [A small machine pays for each peer at each
moment](what-a-small-machine-pays-for.md), so we built each both ways, straight and through the relays. Bodies go through the relays, and commands go straight.

## Bodies

Three clusters of 34 one-core machines played a quarter of Tern at the same time: 3 log nodes, 3 relays, 8 stores and 20 workers each. Every simulator polled every
worker, which 0.1.0 needs. It is one run each, on different machines, and machines differ by up to a factor of two.

| | 0.1.0: workers fetch | Straight from the stores (`5183945`) | **With the feed** |
|---|---|---|---|
| A message's p50 / p99 at 0.3 of the peak, ms | 84 / 475 | 82 / 209 | **74 / 128** |
| At 0.5 | 208 / 1,036 | 97 / 299 | **80 / 191** |
| At 0.65 | 334 / 4,080 | 202 / 9,437 | **90 / 371** |
| Stores' busy cores at 0.5, of 8 | 7.4 | 5.8 | **3.7** |
| Workers', of 20 | 16.4 | 12.9 | **10.9** |
| Bodies fetched a second at 0.5 | 8,228 | 206 | under 15 |

The first column differs in everything else too. It answers a question that [we had left open](pushing-bodies-through-one-exchange.md#on-120-machines): on like machines this
release is better than 0.1.0.

The straight route sent every body to every worker. A filter would save bytes, but hardly a packet, since nearly every entry has something for each worker. Its cost
grows with the workers, so with 77 it would be worse than here. A full-size run of it was lost with one of its machines.

## Commands

At full size a worker has under ten commands a second for one store. Each is a lone call, a lone reply and two acknowledgements. We reckoned those at a third of
a store at the peak, and a tenth of a worker. So `3eea616` sends a command to the worker's relay, which passes it to the store's relay and so to the store. Each link writes at
most every 7 ms, and a call goes straight while a relay is not heard.

120 machines with 30 stores, one run each. The build with straight commands also had the simulator's newer forwarding of writes, which favours it on the workers.

| | Straight: 10 relays, 77 workers | Through relays: 12 and 75 |
|---|---|---|
| A message's p50 / p99 at 0.5 of the peak, ms | 78 / 313 | 101 / 545 |
| At 0.65 | 112 / 4,653 | 166 / 8,782 |
| Writes a second that 0.8 of the peak got through | 15,600 | 16,100 |
| Stores' busy cores at 0.65 | 21.2 | 18.6 |
| At 0.8 | 22.6 | 16.8 |
| Relays' at 0.65 | 4.7 | 8.5 |
| Workers' at 0.65 | 57.0 | 57.9 |

**Not kept.** A store's packets fell by over a third, but the relays took up what the stores saved, the busiest reached 85%, and every write paid 23 ms. We had guessed 10. The workers
saturate first, and they gained nothing. It could pay where stores are short and relays are not, if the calls rode in the exchange's own packets, which doubled here.

## A filtered feed

Not built. Every worker reads every record. At half the peak our process took 17.7% of a worker with a quarter of the population, and 21.4% with all of it, for as many responses.
That puts the whole cluster's records and the extra bodies at about 5% of a worker, and 10% at the peak. A filter needs explicit positions, and rosters that are not kept from the records. It will matter from
about twice the peak on.
