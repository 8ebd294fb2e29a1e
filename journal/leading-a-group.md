# Leading a group

## Election timing

Writes must resume within 1 s of a leader's death, on machines busy enough to stall a process for a few hundred
milliseconds. In openraft a follower waits for a lease, equal to the upper election timeout, plus a random time between
the two bounds.

| Bounds | A follower campaigns after | Verdict |
|---|---|---|
| 150 to 300 ms, the default | 450 to 600 ms | On paper. The leader refuses writes after only 300 ms without an answer. |
| 100 to 400 ms | 500 to 800 ms | On paper. If only the slower follower has the newest log, little is left for the retry above us. |
| 150 to 350 ms | 500 to 700 ms | Built. Writes resumed after 522 to 763 ms in 60 failures, at a load average over 100 on 32 cores. |

That left too little room. On 15 real machines the slowest write after a leader's kill took 714 to 1,052 ms, and 2 of 9
were over the second. A leader takes no writes once its lease has run out, so the further timeout bought nothing. A
follower now starts a pre-vote itself when the lease ends (`campaign.rs`), and openraft's timer is only the fallback.

| When a follower campaigns | Failures | Fastest | Median | p90 | Slowest |
|---|---|---|---|---|---|
| 20 to 90 ms after the lease, at random; load average 50 to 70 | 60 | 371 ms | 417 ms | 485 ms | 907 ms |
| The same; load average 100 | 150 | 385 ms | 492 ms | 668 ms | 1,273 ms |
| In turns 50 ms apart, by rank; run beside the row above | 150 | 367 ms | 484 ms | 622 ms | 1,027 ms |

We guessed that the tail was split votes, which cost a whole timeout, and built the turns for that. They trimmed the tail
and did not remove it, so the guess was at best half right. Each vote needs a sync, and the disk was shared with
compilers, but we did not show that this is the rest. We kept the turns.

Pre-vote keeps a returning node from deposing a leader. A leader that can send but not hear would keep its followers'
leases alive for ever, so it falls silent once its own has run out. The price is that a leader stalled for more than
350 ms is replaced even if it wakes before the followers' timeout. Leases only decide who may try: reads always ask a
quorum.

## Handing over

At first a leader gave way to any member listed before it. In the logs of a real cluster, one store's death then cost
three of five partitions three changes of leader: the election, a handover to the second choice, and one back to the
first. Now a leader that can go on gives way only to the first choice.

## Proposals without gaps

A partition's leader builds each commit on those still in flight. openraft refuses proposals while its lease has run out
and accepts them again when an answer arrives, within one term. So the third of three proposals can be committed when the
second was refused.

| Option | Verdict |
|---|---|
| One proposal in flight | On paper. It gives up batching across a sync. |
| Each machine guards its own entries | On paper. Every machine would have to get it right. |
| Number the proposals of each spell of leading, and skip at apply any that follows a gap | Built. It costs a few bytes an entry. A refusal ends the spell, and the next begins with a blank entry, so its leader starts with nothing in flight. |

## Replication

One append to each follower is in flight, and carries all that has gathered, up to about 1 MiB. On loopback a group of
three makes 37,000 proposals of 1 KB a second that way, and an idle follower applies an entry within 0.2 ms of its leader
(p99). We have not built pipelining. Between real machines it would save an entry the wait for the previous append, up to
one round trip and one sync, at the cost of more and smaller socket writes. Appends over 128 KiB use the bulk connection,
so that heartbeats do not queue behind them.
