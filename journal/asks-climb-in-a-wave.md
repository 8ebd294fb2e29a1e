# Asks climb in a wave

**Problem.** Behind relays the log's leader was 92% busy at three tenths of the peak, and relays 60 to 70% with seven workers each. Counting
packets by peer showed why. For each round the leader sent a relay up to three packets: a mark ahead, the feed when its tail grew, and the answer a moment
later. The relay passed each on. Two packets in a row also draw a bare acknowledgement. [Each of those costs](what-a-small-machine-pays-for.md)
about as much as a full one.

## One packet for each round

The leader's feed now waits for the round's answer, and no mark goes ahead while rounds take under 50 ms.

| A relay with seven workers, packets a second | To workers | From them, with bare acknowledgements |
|---|---|---|
| Before, at 0.5 of the peak | 1,490 | 708 |
| After, with the wave, at 0.3 | 480 to 560 | 490 to 580 |

We had [taken this back once](pushing-bodies-through-one-exchange.md), because a slow-disk test failed for no known reason. A trace of the seed showed a
real fault, which the older timing had missed by luck. A relay whose *fences* were slow opened a quick trial. A record then came, and went to the slow disk.
The trial won, the record was sent again, and paid for a second sync. Now any trial that finds records unanswered waits for the disks too, and the test is unchanged.

The same trace showed a cliff: a line with 64 unanswered asks sent no more, so a record could wait out a whole sync. The pause between asks now grows
by a millisecond for each that is unanswered.

## When an ask leaves

With a timer at each of three levels, an ask waits half a period three times. In the wave, a packet down is the signal. Workers ask at once, a relay 4 ms
later, and the log after 8.

34 machines with a quarter of Tern, one build, one run each. Latency is a message's p50 / p90 in ms.

| | Rounds a second | Log's machines busy | At 0.2 | At 0.3 | At 0.45 |
|---|---|---|---|---|---|
| Timers of 8 ms | not counted; at most 125 | 0.77 to 0.86 cores | 58 / 72 | 64 / 90 | 70 / 121 |
| **The wave** | 88 | 0.67 to 0.75 | 56 / 74 | 63 / 93 | 80 / 124 |

**We had reckoned on 10 ms less, and saw none.** A busy worker often misses its relay's 4 ms, and then waits a whole round. The last column also had 1,146 moves of shards against 336.
The wave stays because it gives the same latency with fewer rounds, and each round is a burst on every worker.

| Not built | Why |
|---|---|
| Leaving as soon as every reader has asked | One of ten workers is nearly always late, and the stores' relays have nobody to wait for |
| Trusting a recent fence, to spare a message its 20 ms | [As before](confirming-a-senders-token.md): a machine whose clock stops would accept a dead token |
