# Devices that change workers

**Problem.** On 120 one-core machines with 600,000 devices, the death of a tenth of the workers broke Prompt 507 times, and
devices took up to 146 s to poll again. After a restart of everything it broke 801 times, and some devices got no answer in 180 s.

## What the run's metrics and the code showed

| Seen | Cause | Now |
|---|---|---|
| The two workers after the eight dead ones were declared down too | The simulator moved a shard by a stride that was nearly the same for a whole range, so all 60,000 devices went to those two | It hashes over the workers that are up, as HAProxy does |
| 1,290,000 users were held for 600,000 devices, and 38,600 shards for 4,096 | After any failure, a 503 included, the simulator kept a device on another worker for 10 s | Only a dropped request or two failed health checks move it |
| 1,060 of 1,062 failed loads were of one partition, and three stores stayed saturated when the load had ended | Up to 512 users from each of 77 workers take longer than a call's 10 s. A batch went to a further replica every 2 s, was withdrawn, and queued again | A batch shrinks, down to 32, while it takes over 400 ms. Those of 32 or more for users' rooms are shared among the replicas |

We took that partition for the one with the room of 200,000, and did not confirm it. Two more costs there were found by reading,
and their gains were not measured. A room's totals were read for each user, with two scans if the room had changed since the batch
was sent, so a late batch was a dearer one. And a large batch was first tried in place for 1 ms, and then begun again.

## What an honest balancer would have met next

These came from reasoning, and no run showed them.

| Hazard | Choice | Rejected on paper |
|---|---|---|
| After a restart of everything, the first healthy worker gets every device | Requests keep to their own worker for up to 10 s | Doing so whenever half are down. One worker of three must be able to serve all |
| A restarted worker gets its 7,500 devices back within seconds, on polls that are owed Prompt | The balancer returns its shards over 20 s | Having the dealer withhold them. It learns of a death later than the balancer, and forgets with its leader |
| A device whose shard has moved queues behind old tokens, and its reads give way to everything | A token of the last 30 s has 64 places of its own, and does not give way | No bound at all. A takeover is thousands of such devices |

The first broke failover for a worker that died within 10 s of a start, for 4 s in the `balanced` fault check. The wait has to end
as soon as all workers are back.

## Measured

`tern.toml` at 0.03 and half its peak, with 18,012 devices, 20 workers and 6 stores on one busy machine. One run each. The stores
were not pinned, and the simulator was up to 1.4 s late. **Even the old build kept every promise here**, so this shows the wasted
loads and not the collapse.

| After a restart of everything | Users held | Shards held | Slowest to poll again |
|---|---|---|---|
| Before | 41,205 | 16,088 | 3.9 s |
| With health checks among the slice's other work, of doubted workers first | 25,529 | 7,702 | 2.7 s |
| With checks of all workers at once, on a thread apart | 19,519 | 4,092 | 3.2 s |

In the second row a late slice seems to have seen only six of the workers down, and so scattered their devices. When two workers died, the
slowest device polled again after 0.54 to 0.56 s in all three.
