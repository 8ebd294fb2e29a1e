# The log's followers feed the relays

## The problem

On 1,000 machines, 29 of the peak's 39 slow seconds [surrounded a full leader of the log](the-redesign-on-machines.md#the-miss-at-the-peak-is-the-logs-leader). It sent 21 MB/s to seventeen peers, while its followers were 85% idle.
The seeded simulation sent for free, and so showed none of this.

## The model

`crates/base/cluster/tests/simulation` now has prices: 225 µs for a packet, 24 ms for a megabyte, 3 µs for each record of a round, and a jitter of 0.7 ms with a long tail. We chose them by hand, so that the leader is about as busy as it was on machines.
Only sending has a price. A node receives and computes for free, so the model flatters any design that adds work of those kinds.

The figures are **modelled**, from one seed, with 60 relays and an eighth of Tern's commits at eight times the weight. All 16,200 commits on 216 stores gave the last row within 2 ms.

| Each row adds to the last | The leader sends for | Copies of a record | Delivery: p50; p99, ms | The same, with the leader at 40% of its speed |
|---|---|---|---|---|
| Release 0.6.0 | 44% of its time | 2.34 | 68; 102 | 693; 1,464 |
| [Each record is sent once](bugs/cluster/records-reached-the-log-several-times.md) | 40% | 1.00 | 66; 95 | 399; 906 |
| The stores' relays take the feed on a second line | not taken alone | 1.00 | not taken alone | 439; 895 |
| Followers feed the workers' relays | **13%** | 1.00 | 72; 105 | **73; 105** |

So this buys the tail with 6 ms of the median. The further hop is about 2 of them, and the rest are commands that miss the leader's slot.

On real nodes, in one run each of a twelfth of Tern with 15 relays on a shared machine, all these changes together had this effect. The peak's p50 was 39 ms before and 35 after.

| | Cores | MB/s sent | Packets a second |
|---|---|---|---|
| The leader, before | 0.155 | 1.83 | 929 |
| The leader, after | 0.106 | 0.42 | 419 |
| A follower, before | 0.04 | 0.002 | 64 |
| A follower, after | 0.08 | 0.69 | 414 |

So the log's three nodes together take 0.27 cores where they took 0.23.

## The options

| Option | Verdict |
|---|---|
| Serve relays from a follower's own copy of the log | Modelled in an earlier, cruder form, at 19% for the leader. It needs a notice of each commit at once, which queues with the next entry. And half of the cluster would then wait for that follower's disk, which a quorum otherwise hides, and for each snapshot that it installs |
| **Let a follower's ordinary hub relay the leader's feed** | Chosen. Every node already has such a hub. The leader sends each record twice to a follower, once in Raft and once in the feed, but in no more packets than the notices would take |
| A further level of ordinary relays | On paper. The same hop, on machines that already send 22 MB/s |
| Encode the feed once for all readers | On paper. It saves neither TLS nor the packets, and the leader's profile has no hot spot |
| Stubs for the stores' relays | On paper. Each partition's last record of a run is whole, and with 216 partitions that is most of them |

A *feeder* is therefore just a relay that runs on a log node. It says in each packet who leads. A relay takes the first feeder of its list that does not lead, and the lists are ordered so that the followers get about equal shares under any leader.
A relay on the leader's own feeder leaves as soon as a follower has room. Such a move costs no body, since top relays get those sideways.

It is used only with six or more workers' relays, and only if the log's nodes are neither stores nor workers. With three relays the leader would have two readers in place of three, for a further hop.

## What it meets

| It meets | What happens |
|---|---|
| A stale follower, or one restored from an old disk | Nothing. The feeder never reads the follower's replica. Its tail is in memory, and comes from the leader's, which holds only applied entries |
| A read barrier | It goes to the leader as from any relay, and is answered only once the feeder's tail has reached the leader's mark |
| A follower that hangs, dies or is cut off | Its relays leave after 300 ms, or 600 if it still sends signs of life. In the model the slowest delivery took 0.73 s. **This is the price:** such a fault used to cost nothing |
| A follower that is slow, or has a slow link | It reports its health as a relay does, with its round trip to the leader, and its readers go to one with room |
| A forced recovery | The feeder's tail starts again in the new epoch, like any relay's. One that slept through it gives no answer until it has |
| Lost history | A feeder has built nothing on its records, so it follows the log back. Its relays then see for themselves that they are ahead |
| The last release | Relays use feeders only from format 8, since an older log node does not say who leads. No packet has a new field |
| Size | A feeder keeps a second tail of up to 32 MiB. It always follows, so that a leader which steps down can serve relays without making their workers reload |

## Wrong guesses

- **Feeders first had go-betweens, like any node.** In a stall of the leader they tried a store, which began to follow the feed for them. Its own trials then made other stores follow, and each closed its line when it stopped. Nineteen stores moved, and with slow disks a write took 7 s.
- **A feeder first checked the log five times a second.** Each level's checks cost an idle log a round of their own, so that made 20 rounds a second in place of 15.

## Readers stay with a source that waits for the log

A reader cannot tell a dead relay from one that waits for the log, and a handover moved readers to relays that lacked their bodies. Now a source that has waited for 100 ms sends its readers an empty packet, which the last release ignores.
Once a trial shows that the log answers, a source that is still heard from gets 300 ms to pass on its own backlog.

We had first meant to excuse such a source for up to 2 s. But a relay with a slow link of its own would then keep its readers for good, and one that is cut off from the log would use up the whole promise.

In the model, a stall of the slow leader for 1 s, and a handover every 1.5 s, move no reader from its relay, and no body is fetched.

## The answers after a stall

Each answer carries its partitions' rows, and a row lists every commit whose position the partition has yet to record. After a stall, each of the waiting asks got a copy of the whole backlog, which grows with the square of the stall.
From format 8, answers that share a packet have each row once. In the model, a stall of 1 s added 27% to the bytes that the leader sent its readers in a run of four seconds, and now adds 5%. It shortened no write at that length.

## What still grows with the nodes

These are read from the code, and not measured.

- Relays pass on each worker's report of its warm shards by itself, up to four a second while the deal changes. With 285 workers that is as many calls as the leader has other packets, just after a restart or a lost zone. They could be merged as heartbeats are.
- Each stores' relay costs the leader a packet each way on every beat, and each top relay up to ten heartbeats a second.
- Each change of the map rewrites the whole map on every log node, up to four times a second.
