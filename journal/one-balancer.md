# One balancer, which spares the slow

**Problem.** [Tern fell over on 120 machines](tern-on-machines-again.md#why-it-fell-over) when one simulator's machine was starved. A smaller cluster did the same when it lost a
zone: its goodput fell to a twentieth, and stayed there. Both times healthy workers were marked down, their polls were cut, and their users were loaded elsewhere, which
slowed the next ones. Part of that was the simulator's doing, and part was in the HAProxy set-up that we ship.

## Who checks a worker

| Option | Checks a second in trouble, for 77 workers and for 560 | Verdict |
|---|---|---|
| Each slice checks those that it uses, and all of them after any broken connection | 18,500, as seen; 650,000 | Each also reached its own verdict, so one shard went many ways |
| The same, but all only after a mark-down | As many in a restart, since every slice writes to every worker | On paper |
| The conductor checks all | 308; 2,240 | On paper. One starved machine would judge everyone |
| **One slice for each worker, and the roll call tells the rest** | The same | Built. They hear up to half a second later than HAProxy would, which counts against the server |

A slice echoes the last roll call that it heard. So one figure shows a stall and a slow network in either direction, and such a slice neither checks nor passes
requests on. If most seem late, it is the conductor that is. A silent slice used to be lost after 20 s, and two on one machine are over 2% of the devices.
Now it is lost only if it is still silent when the others wait for it.

In one run on one machine, of six slices one was stopped for 90 s, one ran a tenth of the time for 90 s, the conductor did so for 13 s, and one was killed.
No worker was marked down, no promise broke, and all devices but the killed one's were compared. The latencies of such phases are the simulators'.

## When a worker is down

| Option | Verdict |
|---|---|
| A longer timeout | On paper. A hung worker must be left within 2 s, and a saturated link can exceed any timeout |
| At most a third may be down | On paper. In a general overload that third rotates, and each turn cuts its polls |
| **Timeouts do not count while it answers clients** | Built. A hung or vanished worker answers nobody, so it is found as soon as before. One that is only slow is the dealer's business |
| **While a quarter are down, a further one must fail for 10 s** | Built, for those that stall under a lost zone's users. A second real failure is then noticed later |

HAProxy's own `fall` can do neither, so the script marks workers down. Its connect timeout of 300 ms also sent requests to other workers, and is now the simulator's 10 s.

We paused one zone of three at twice the peak of a 25th of Tern, while busy loops left its six workers a quarter of the CPU that they had been using. The loops ended 12 s after
the zone's return. One run each, on a busy machine. The two rules were not measured apart.

| | Two failed checks | With both rules | And a later build, whose workers answer checks first and keep their polls when late |
|---|---|---|---|
| Mark-downs, of which two were due | 16 | 8 | 2 |
| Requests cut | 95,000 | 33,000 | 9,500 |
| Deliveries a second, of about 20,000: as the zone leaves; while it is away; as it returns | 1,792; 301; 3,190 | 2,088; 2,282; 7,751 | 2,687; 5,582; 13,924 |
| Prompt broke | 39 times | 147 times | 219 times |

We take the last row for the judge's doing, which excuses a poll that was cut from a silent worker. Without the busy loops, at 1.5 times the peak, the first column's rules had no collapse.

## After most were down

Shards stayed at home for 10 s from the first healthy worker, when 24 of 77 were not yet ready. They now stay until nine in ten are up, for a minute at most.
Waiting that long for any worker would make a lost zone cost a minute whenever the others also fail their checks for a moment. So only a worker that
answers is awaited beyond 10 s.

## A thousand machines

| Would have failed | Now |
|---|---|
| Any simulator that vanished during the set-up ended the play | The conductor makes its part of the world, since imports are harmless to repeat |
| So did a machine that never came up, a lost store, and a lost first worker | They are left behind. A new cluster still needs all its stores |
| Every slice asked every worker for its name, and imported through all of them: 160,000 pairs of peers | It is told the names, and imports through about four |
| Each stage took up to two intervals of 2.5 s to become known | News is sent at once |
| The conductor told the time 1,400 times a second | 290 |

We rehearsed it with 150 processes on four cores: 3 log nodes, 14 relays, 9 stores, 64 workers and 60 slices, of which a relay, a slice and the first worker never started.
Every promise was kept, and 98.2% of the devices were compared. Loopback says nothing of what peers cost.
