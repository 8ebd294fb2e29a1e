# One packet for each packet of the feed

**Problem.** A one-core virtual machine spends about 170 µs on a packet, and tops out near 4,800 a second. A worker or a
relay sent its appends, its fences and its requests for the feed on separate timers, so they seldom shared a packet. And
[each hop's timer](how-long-batches-wait.md#on-separate-machines) added its own wait to a write.

| Option | Verdict |
|---|---|
| Longer timers | On paper. Fewer packets, but each level of relays adds the wait again |
| Shorter timers | Tried before. The log's leader goes round as fast as its core allows |
| **Each packet of the feed is answered with one, which holds all three** | Chosen (`43fc699`). The log's leader sets the pace for the whole tree, and no clocks need agree |

| Detail | Reason |
|---|---|
| The top relays wait 4 ms before they answer, and those below them 2 ms | Their readers' calls then go upward with their own |
| A batch leaves after 12 ms regardless | The feed may bring nothing |
| A lone caller's batch need only return | A quiet cluster waits for nothing |
| A store's batches overlap after 4 ms | It reads no feed, and its partitions have their own beat |
| A cluster without relays is as before | It has packets to spare |

In one trial on one busy machine, the p99 of `many-workers.toml` went from 114 to 45 ms. That build also had
[other changes](a-crowd-at-the-log.md), and we did not measure this one apart.

**What went wrong.** The same commit took typing notices' ids out of the feed, since no reader seemed to need them.
[One did](letting-typing-wait.md#two-costs-that-grew-with-the-cluster).
