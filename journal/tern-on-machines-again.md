# Tern on machines, without the fence

**The question.** [120 one-core machines](tern-on-120-machines.md) held half of Tern's peak at a p99 of 200 ms. Since then a write
[asks no store](a-write-asks-no-store.md) and [one schedule](one-schedule.md) sets every wait, which on one machine halved the median and cut the
log's rounds from 230 a second to 50. Such machines [pay for peers and bursts](what-a-small-machine-pays-for.md), and loopback charges for neither.
So only they can say whether the whole peak now fits, which role fills first, and what breaks Prompt in the trials.

The smallest cluster that answers it gives each node the target's load: a quarter of Tern on 30 machines. All 120 follow once that holds,
since only they have the whole feed and 72 workers writing to 30 stores.
