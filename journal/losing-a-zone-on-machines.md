# Tern, lived in, loses a zone's power

**The question.** On one machine a lost zone is killed processes, whose unsynced writes survive, and whose devices reconnect over loopback for nothing.
Only machines can drop those writes, and show what a third of the connections cost the survivors when they come at once.

The smallest cluster that answers it has three machines of four cores in each zone, with the target's load on each worker. All 120 cores follow.

A machine has 8 GiB for data, and the world must be made in minutes. So it had a third of the rooms: a million, ten for each connected account, and one minute of history.
The devices, the traffic, pushes and federation were whole. Round trips were 2 ms. Each play ran once, on a plain release build. The zone was cut off as its power went, so it fell silent.

## Nine machines

`2b175b6e` held 0.22 of the peak at a p50 of 97 ms and a p99 of 200, on machines 80% busy. After the loss, deliveries fell to a twentieth and **stayed there**, also once the zone was back.
Workers that were only slow were marked down, and their polls cut. [One balancer](one-balancer.md) and [a worker under a crowd](a-worker-under-a-crowd.md) end that.

## All 120 cores

`75fff0e0` ran on 30 machines of four cores, with 3 log nodes, 15 relays, 30 stores and 117 workers. The world took eight minutes.

| | Deliveries/s | p50, p99, ms | Our cores | Violations |
|---|---|---|---|---|
| **First play:** half the peak, 75 s | 185,000 | 85, 272 | 47 | 0 |
| The peak, 120 s | 379,000 | 242, 2,998 | 62 | 72 |
| 0.4 of it, 20 s | 178,000 | 83, 291 | 41 | 7 |
| The zone is lost at that load | 145,000 | 1,163, 66,585 | 49 | 696 |
| It stays away | 166,000 | 251, 47,186 | 41 | 1,435 |
| It returns after 75 s | 170,000 | 140, 26,739 | 55 | 4,211 |
| **Second play:** the peak, 30 s | 353,000 | 360, 5,079 | 62 | 15 |
| The zone is lost at the peak | 124,000 | 12,780, 174,064 | 51 | 828 |
| It stays away | 129,000 | 26,083, 156,238 | 50 | 2,412 |
| It returns after 45 s | 170,000 | 38,011, 124,781 | 71 | 4,079 |

**The churn is gone, and the times are far off.** Only the lost zone's 39 workers were marked down when it fell, and both plays worked off their backlog.
The machines were already 85% busy at the peak, and 65% at half of it, so two zones cannot carry it. A commit cost 1,200 µs at the peak, and a response 103.

- In the first play half of the cut devices polled again within 18 s, and the last after 123. All 600,400 were compared. Exact, Fresh, Monotonic, Ordered and Private were kept.
- In the second, 50,627 requests were given up after 180 s, so only 95.4% were compared.
- **Durable was reported broken once in each.** One pusher, in 3,000 rooms, lacked 5 and 27 messages when the judge gave up. In the first play's samples its worker was still pushing, 12 to 20 times a second.
  We infer a backlog, since a reproduction lost nothing. A pusher now sends for 16 rooms together, which has not run on machines.
- **Fresh was reported broken six times in the second.** The five that the report shows are typing notices, asked for 42 to 105 s after they were sent. A notice ends after 120 s, answers then took up to 180,
  and the judge knows nothing of that end. We infer that they had run out. The judge is unchanged.

What is left: a lived-in commit and a returning device must cost the stores less, or there must be about twice the cores.
