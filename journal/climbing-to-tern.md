# Climbing towards the whole of Tern

## The workload

Tern is our name for the target population: 2,000,000 accounts with 600,000 devices. It is given as
totals: 5,000 events/s making 260,000 deliveries/s, and 19,000 other writes making 140,000. With 0.3
devices an account, an event must reach about 170 members on average, while most of 300,000 rooms are tiny. One Zipf law
over all rooms cannot give both, and the goal is stated for rooms up to and above 300 members. So `tern.toml` has a group
for each size class, and a test holds its totals within 5% of the target's.

`--scale` first suggested itself as "fewer rooms, same sizes". On paper that keeps the largest rooms and drops the small
ones, and at a twentieth it makes 2.7 times too many deliveries in the large group. Room k now takes the size that room
k / scale had. At a tenth, messages reach 12% fewer devices than in proportion.

We did not build a bulk admin API for accounts. Registration without a password made 200,000 accounts in 17 s. Joins are
the slow part: about 1,500 a second into one room, and 50 to 70 s for a tenth of Tern on a starved machine.

Known differences from the target's mix: 11% of the writes in a 40 s run were receipts and markers that the simulator
skipped, because the room had no new message yet. And each account is in about one room.

## Many nodes on one machine

All on one 32-core machine that other work kept oversubscribed.

| Run | Load average | Result |
|---|---|---|
| A hundredth: 6,000 devices, 15 s | 118 | Every promise kept; p99 56 to 89 ms |
| A tenth: 60,000 devices, 40 s | 118 to 145 | Every promise kept; p99 about 1 s with the simulator itself 54 ms late. Stores took 1.9 cores, workers 2.0, the log 0.3, relays 0.1 |
| One write wakes 200,000 polls, 16 workers, one killed midway | 85 | Nothing lost or doubled. p50 0.53 s, p99 1.6 s, the last answer 2.6 s, over three writes including the one with the kill |
| A tenth, killing a log node, a store, a relay, a worker and then everything, then a wipe of 2,000 members | up to 550 | **Failed Prompt 301 times**, with polls blocked for 2.2 to 3.4 s in the examples kept. The other six promises held. Devices needed up to 72 s to poll again after the restart |

The last run is void as a measurement: the server got 3.5 cores where it had used 5.5 without faults, and the simulator
was 485 ms late at p99. It is no pass either. Of the first slice's 67 violations,
two came just after the worker was killed, and the rest after the
restart, while 60,000 devices reconnected and a backlog of writes drained. The same kills at 520 devices (`failover.toml`) break nothing.

We played the same five kills on `7b7a60a`, 10 s apart in a run of 70 s and without the wipe, starting at a load average
of 10. Every promise was kept, Prompt included, over 2.4 million deliveries. After the restart all 60,000 devices were
polling within 11 s, and the median delivery took 35 ms. The restart itself drove the load average past 200 and made the
simulator 71 ms late at p99. That run used 11.7 server cores, twice the figure without faults; we did not find out how
much of that is the restarts and how much the shorter batches of a machine with cores to spare. One run does not explain
the failure, but it fits starvation.

## Separate machines

Not run. We tried twice to get machines, 9 and then 60, and none could be started either time. So the steps
of 20, 100, 250 and 1,000 machines are all still to be climbed, and slices have only ever run as processes on one machine.

The first step is ready: `--scale 0.3` on 60 one-core machines (3 log, 14 store, 2 relay, 18 sync, 23 simulators, 42
partitions), with configurations from `halyard cluster plan`. On loopback a slice of 12,000 devices took 0.3 cores and
700 MiB, so the whole population should need about 75 simulator machines if real sockets cost twice as much.
