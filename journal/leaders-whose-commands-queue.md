# Leaders whose commands queue

**Problem.** [On 120 machines](tern-on-machines-again.md) one store's commands took 65 to 320 ms for over 70 s, against its peers' 35 to 50. It refused a thousand, and
writes took 5 s. Its [limp](judging-leaders-by-progress.md) stayed under the threshold, and when it did hand over, it looked well as a follower and was back in 10 s.

| Option | Verdict |
|---|---|
| Count the commands' time as limp | On paper. A slow log would make every leader limp, and a node that leads nothing would look best |
| Begin probation at a minute | On paper. Every restart would then leave a neighbour with two partitions for that long |
| **Compare the time with that of a peer which leads something, and remember it** | Built. Each partition counts once, and the peer's worst second is set against our usual one, so a common slowdown moves nothing |

## The first rule churned

It handed over from 100 ms and twice the peer's time, and back once the stand-in took half as long. We had guessed that a store could lead two partitions
at little cost, as one had in that run. The next run's hosts were slower. These are its first three minutes at the peak.

| Three stores that hold the same partitions | What happened |
|---|---|
| One could not lead: its commands took 0.6 to 2.4 s | A neighbour led both at 120 to 190 ms. So the handover helped, and each return hurt |
| One took 130 to 290 ms, and its peers 50 to 70 | The stand-in took 70 to 200 ms, and mostly gave the lead back within 10 s. Nothing was gained, and commands took up to a second around such handovers |
| All three were slow, with a fifth of their time stolen | No handover could help. Commands took 2 to 8 s |

So it now takes 200 ms and four times. The lead returns early only if the stand-in is as slow, and the time away doubles from one minute to eight. A stand-in
also bears twice the limp before it returns the lead to such a node. When this was written, only tests had run these values.

## Hedges fed the overload

In the third trio a store that led nothing was 90 to 100% busy, and received 3.3 to 7 MB a second. Elsewhere such a store was 39% busy, with 1.8.
The workers counted 2,600 to 12,000 declined or failed calls a second, for some 240 hedges.

A patient gate keeps a write for up to 8 s, and a request hedged every 2 s whatever its budget. So each waiting write went to both followers, again and again,
and slowed the quorum that it waited for. A request now hedges only once its leader has stopped answering this node's others.

The gates were patient throughout the calm peak. We infer that moved shards passed for returning crowds, and left that: a refused write waits as long, at its client.
