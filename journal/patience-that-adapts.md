# Patience that adapts

**Problem.** A group whose every answer took over 350 ms elected nobody, and a test asserted that. When 300 nodes started at once on four CPUs, the partitions began 584 terms in 89 s, and the log 21.

`openraft` has one lease for three things. A leader takes writes only while its quorum's last answer is younger, a follower refuses votes for as long, and it campaigns a whole timeout later.
The lease is fixed when Raft starts. We had three patches on top of it: an earlier campaign, a back-off that switched its timer off, and a leader that timed its proposals to just after an answer.

| Option | Verdict |
|---|---|
| A longer lease for all | Every failover would take that much longer |
| Restart Raft with a longer lease | On paper. A restart goes through recovery, which asks the peers again, on machines that cannot answer |
| Answer heartbeats locally, so that the lease stays valid | **Unsafe.** Reads count the same answers |
| **Give `openraft` a lease of 3.8 s, switch its timer off, and decide the rest ourselves** | Built |

No read or write of ours rests on a lease, so all of this decides only who is asked when.

| Decision | Is now |
|---|---|
| A pre-vote | Answered by us, by the same comparison of logs and terms. A follower refuses for 350 ms after it heard its leader, as before |
| A vote | After those 350 ms it is passed on as if the leader had handed over, which ends `openraft`'s lease |
| A campaign | One loop times all of them, in place of ours and `openraft`'s |
| A handover | We call the successor ourselves. `openraft`'s own stops the leader's writes until its timeout, which would now be seconds. If ours fails, the leader simply leads on |

Only *patience* adapts: how long a follower waits before it campaigns, and a leader before it falls silent. It runs from 350 ms to 2.8 s.

- It grows when the node's own timers are late, when an election's calls are slow, and after four terms in quick succession.
- **A leader's silences never make it grow.** On paper we first let them, as TCP does. A leader that limps would then have taught its followers to wait for it. They only keep patience from shrinking.
- A leader does not count its own round trips either, or one behind slow links would stay.

## What it gained

With every answer delayed by 400 ms, a group now elects a leader, takes writes and keeps its term. The other 92 tests of groups passed unchanged at the first try.
In a start of 300 nodes the log began 4 and 5 terms in the first 52 s, against 13 and 18 in 62 s. That build had other changes too, and twice the CPUs.

## Slow disks still delay a failover

With syncs of 200 ms, writes resumed after 1.8 and 2.0 s, against 2.0 and 2.2 before. That is no gain. A message takes 0.4 to 0.6 s on such disks without any fault, since it waits for the round that is under way.
After 370 ms of silence come the candidate's vote, the voter's, the new leader's first entry and the write, each of one or two syncs. So the least is about 1.2 s (reckoned). The goal of 1 s needs steps to share their syncs, which was not tried.

## What patience meets

| It meets | |
|---|---|
| Forks, readers, removal, credentials, retries, rehearsals, moves | Nothing. It holds no data |
| Failures | A replica that restarts begins with the least. It still neither votes nor campaigns until recovery lets it. A failover within about 3 s of a starved spell can take up to 2.8 s |
| Size | A few numbers for each replica |
| Upgrades | The messages are those of 0.5.0, whose replicas keep their own timers. A group that still has one adapts only in part |
