# Congestion control

## The problem

We restarted a whole cluster of one-core virtual machines under load. One run each:

| Service nodes | Result |
|---|---|
| 55 | No collapse: over in 8.8 s |
| 212, with 162,000 devices and the hosts 92% busy | **Collapsed.** 243 million failed attempts, 4.6 million forwarded calls and 406 elections. Polls went unanswered for 180 s, and Prompt was broken 1,199 times. No answer was wrong |

Such a machine spends about 170 µs on a packet, and tops out near 4,800 a second. Our reading is that the rest queue in
front of our process, where no priority of ours applies, and TCP does not slow small packets down. Once that queue passes
300 ms the machine looks dead. Its peers then answer with more packets: pings, new rounds, and detours that cost three nodes
each.

Our wrong guess was that [a ping tells slow from dead](calls-between-nodes.md#telling-slow-from-dead). That holds when the
process is slow, and not when the machine is. We had also bounded calls, hedges and writes, and none of those bounds packets.

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Bear longer silences | Every failover gets slower, and the queue only grows to the new limit |
| Refuse calls when busy | A refusal costs as many packets as an answer |
| A fixed gap between packets | It delays every call at any load, and the right gap depends on the number of peers |
| **A gap that follows the connection's queueing delay** | Chosen (`fefd43e`). No gap without a queue, and with one the same calls travel in fewer packets |

Each packet carries a stamp and echoes the last one heard, so both ends learn the round trip without the time that calls
take. [Congestion](../docs/cluster.md#congestion) has the constants.

| Also in that change | Reason |
|---|---|
| Raft's messages and calls for the log have a lane that is never held | They pace themselves, and holding them would cause elections |
| Nothing follows an unanswered ping, and pings for a slow call get rarer | Each would only lengthen the queue |
| A congested peer may be silent for longer | Its answers wait out gaps too |
| A route tries one detour a second, after three | Its target is more often busy than cut off |
| Requests for a group with no answer [share their rounds](a-crowd-at-the-log.md#how-often-a-failing-route-is-tried) | A backlog multiplied them |

## The price

A call and its reply can each wait 600 ms, and a congested node that then hangs is noticed up to 1.8 s later. A round trip
of over 75 ms counts as congestion even on an idle link.

[Climbing towards the whole of Tern](climbing-to-tern.md) has the runs on separate machines.
