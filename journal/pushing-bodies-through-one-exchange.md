# Pushing bodies through one exchange

**Problem.** [The roofline](the-roofline.md) put workers' fetches of bodies first: about 240,000 lone round trips a second at
Tern's peak. The calls towards the log also passed stacked batchers, a cadence and a beat, which slept in order to share a packet.

**Result so far.** Fetches are gone, and the goal is far from met. 120 one-core machines carried three tenths of the peak with a
p99 of nearly three seconds. The last section says what bounded that. What came of its list is in
[the wave](asks-climb-in-a-wave.md), [the routes](routes-for-bodies-and-commands.md) and [Tern on 120 machines](tern-on-120-machines.md).

## The route of a body

| Option | Verdict |
|---|---|
| Stores push straight to the workers that want it | Priced, not built, except that a cluster without relays does it unfiltered. 24 stores × 80 workers is about 5,700 packets a second from each store |
| Stores push to every top relay | On paper. 30,000 packets a second, and a top relay of a large cluster would hear 200 stores |
| **Up with the record, sideways between relays, down with the feed** | Built (`72886b4`). It adds no packet to a store or a worker. 98% of wanted bodies came this way at full size |
| The same, with **relays of their own for the stores** | Kept (`af0af02`). With stores on every relay, the 90 sideways links were about half of a relay's packets |

A parcel is named by a random id in its record. Partition and commit number were the first idea, but a number can be used again
after lost history, and a late parcel would then be the wrong body.

## The exchange

| Option | Verdict |
|---|---|
| One call under way for each link | On paper. Each hop waits out the hop above, which adds about 20 ms to a fence |
| Keep the three calls, and gather in the socket's queue | On paper. About as fast, but nothing could be simulated |
| **A line with a state machine at each end** | Chosen. A source holds a trial until it can answer, so nobody polls for a leader |

Deleted: `Append`, `Fence` and `Follow`, four batchers, the cadence, the store's gap, the log's beats, and bodies that rode through the log.

We did not use `turmoil`: the hub has no IO, so a plain queue of events runs 1,000 of them in seconds. Once its model had slow
disks, it showed stores changing source for ever when a sync took over 300 ms.

## On 120 machines

3 log nodes, 10 relays, 24 stores and 83 workers, with the whole population and 60 simulators. Each row is one run, and has
all the changes above it. Latencies are those of messages in rooms of 140 to 300, in ms, as p50 / p99.

| Build | At 0.15 of the peak | At 0.3 | Beyond | Shards moved at 0.3 |
|---|---|---|---|---|
| The exchange, with rounds and workers' asks at 8 ms | | | Collapsed at 0.5 | 1,486 in 20 s at 0.5 |
| No move while all workers are busy | 71 / 212 | 249 / 5,571 | Collapsed at 0.45 | 1,562 in 30 s |
| **Moves only off a worker that is over 85% busy (today's code)** | 90 / 231 | 182 / 2,867 | Collapsed at 0.4 | 837 in 40 s |
| Relays' asks at 8 ms, and no marks sent ahead | 66 / 188 | 118 / 1,163 | Not tried | 769 in 40 s |

The last row's two changes were not measured apart. They took the log's leader from 92% busy to 60%. That run went on at 0.2 for a
minute, with 74 / 257, and passed the closing comparison of all devices. **They are not kept.** They made fences wait for slow disks.
Sending marks ahead again whenever a round takes over 50 ms mended that, but `slow_disks_make_no_writer_wander` then had a write of
1.44 s against its bound of 1.4, and we did not find out why. The commit "Try sparing the log's leader packets when it feeds relays" has that form.

While accounts were made, relays were 77% busy with 4 ms everywhere and stores on every relay, and 44% with 8 ms and the
stores' own relays. Those two were not measured apart either.

**0.1.0 was not run on these machines, so we cannot say whether this is better or worse.** It carried half the peak at a p99 of
133 ms on 120 machines, with 40 stores, without the two largest rooms, and on another day. On this day a bare long poll,
run on all 83 workers at once, saturated at 12,000 to 16,000 a second, against 17,000 to 24,000 before.

Every run on this world reported Private as broken, 119 times in the two that we counted, before any load. All 54 kept examples
are a room that the simulator did not know. In the one that we looked up, its creator had made two rooms 5 s apart: `createRoom` has
no transaction id, and the simulator had repeated it. We did not see what the first attempt was answered. The simulator now
leaves such rooms, which has not run at this size.

## What bounds it, and our wrong guesses

- **The stores' packets.** A store at 2,900 packets a second spent more outside our process than in it. Each command is a lone
  call, a lone reply and an acknowledgement, since a worker has under ten a second for one store. We had counted those as small.
- **Reads before writes remain.** We assumed that a writer syncs. In `tern.toml` most accounts have no device, so at 0.3 the stores
  answered 11,000 queries a second beside 4,350 commits: loads of accounts, `RoomOf` and `ReadServers`.
- **The map of shards feeds on itself.** A move's cold loads make its taker busy. A worker is half busy at a fraction of what it
  can carry, so time busy is a poor signal. It still moved 1,168 shards in a quiet minute.
- **Refusals make it worse.** Past saturation the simulators got 60,000 to 100,000 a second, and goodput fell from 6,100 writes a
  second to 4,300.
- **We chose too few stores.** The world belongs to its stores, and took 11 minutes to make, so we could not try more.

| What to try next, in order | Against |
|---|---|
| Mend and keep the last row above | A saturated leader of the log |
| 36 to 40 stores, and 0.1.0 on the same machines | Knowing where we stand |
| Deal shards by queueing delay, with a budget for each round | Moves that feed on themselves |
| Commands and small reads ride the exchange: up with a worker's ask, back along the parcels' links, and down to the store | About 2,000 packets a second at each store, for some 10 ms more |
| Keep a writer's membership and a room's servers though nobody syncs | The reads before writes |
| Fat LTO | 15% of a commit's CPU |

## Records that overtake their parcels

[On 120 machines](tern-on-machines-again.md) a relay's workers fetched 130 bodies a second each, instead of 10, while its host stole 40% of its time. We infer that it woke
and read the feed before the parcels that had come first. A relay now holds its feed until the wanted parcels are in, for 2 ms at most.
In the simulation, with such stalls and the worst order of reading, 25% of bodies were fetched before and none is now. A parcel that never comes costs its packet those 2 ms.
Sending a late parcel afterwards would not help, since its workers have begun to fetch it.
