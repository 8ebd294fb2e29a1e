# Waiting out a crowd

**Problem.** After a restart of 30 small machines at the peak, writes took up to 68 s, and devices were back after 54.
[Capped delays](delays-that-end-with-the-overload.md) had not been tried on a cluster.

A write of 38 s was listed under the death of two workers. But that phase had no refusal at all, and its p99 was 0.5 s. A write counts
where it began, so these few were most likely caught by the restart that followed.

## Where writes wait

Writes are saved up while the cluster is down, and come all at once beside the loads of every user. Gates take that for a lasting overload.

- A partition's gate throws out its queue, and workers refuse sixteen more for each. Clients double their delays, so a message that is refused a few times waits for 16 s.
- A worker's gate sees the queue at the partitions, and falls to its floor of 16. One worker of four then took 6 messages a second, and its peers 50 or more.

## Options

Tern at 0.04, so 24,000 devices, and at 1.5 times its rates. Three log nodes and three stores share one core, and four workers another, so both are over 75% busy
before anything fails. One worker dies, and 18 s later everything restarts. Each row is one run, and the machine's load average was 60 to 200, so differences of a third mean little.
The simulator was 2 s late in all, and a write that waits holds one of its 2,048 places, which a refused one does not.

| Seconds | A worker dies: all poll again | Restart: slowest write | Slowest delivery | All poll again | Messages refused a second | Prompt broke |
|---|---|---|---|---|---|---|
| Capped delays | 1.8 | 25 | 33 | 21 | 116 | 0 |
| | 2.8 | 27 | 33 | 19 | 67 | 0 |
| | 2.3 | 42 | 49 | 20 | 291 | 0 |
| Patient gates, and loads on threads of a low priority | 2.9 | 19 | 24 | 24 | 7 | 4 |
| The same, with a floor of 256 | 3.7 | 47 | 55 | 23 | 32 | 0 |
| No floor, and a lobby of 16 to 256 places that narrows while writes are late | 3.2 | 17 | 33 | 33 | 0 | 0 |
| A floor of 256, and that lobby narrowing only for slow loads. Saturated from the start | 12.6 | 12 | 42 | 42 | 0 | 7 |
| The same, with 512 to 2,048 places | 3.2 | 24 | 38 | 35 | 7 | 0 |
| That, at the usual priority | 1.9 | 19 | 28 | 27 | 0 | 1 |
| **Patient gates with a floor of 64, and no more** | 3.5 | 23 | 26 | 25 | 0 | 3 |
| | 3.6 | 14 | 23 | 23 | 22 | 0 |

It is a trade. The slowest writes and deliveries take about a third less. Devices are back 4 s later from a restart, and a second later from a death, since fewer writes give way to them.

**Holding devices back was our wrong guess.** In the lobby (the commit "Let writes wait out a returning crowd, which queues before its loads") they waited before their loads, so that senders' loads went ahead and nothing was read for
a client that had gone. But the longer a device waits, the more of its rooms have changed, and smaller batches cost more for each user.

In all these runs patience ended when a gate's queue was empty. In the run of 47 s, writes then trickled in for half a minute while the cluster was idle. We take it that
the backlog was elsewhere, and long delays came back. So patience now lasts for 30 s, which was not timed on a cluster.

In the gate's model, devices take ten seconds of a node that does 1,000 writes a second.

| Writes a second | Capped: the last wait ends after the last device, s | Patient |
|---|---|---|
| 300 | Under 5 | None is refused |
| 400 | 8 to 13 | The same |
| 600 | 38 to 40 | The same. As in the others, the backlog is gone within a second of what arithmetic allows |

Three small changes were not timed apart. A sender's seat is not read ahead beside a crowd. A few accounts are loaded as a quick query, and not behind batches of rooms.
And a load counts rooms of over 100 members, since counts on demand had risen from 4 a second to 400 or 540. They are still about 300.

**Left.** Prompt can still break, and a load goes on after its client has gone.
