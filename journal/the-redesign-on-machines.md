# The redesign on machines

## A quarter on 30 machines

**The question.** On one machine the [redesign](warm-shards-one-queue-one-reading.md) takes a quarter less CPU than 0.5.0, and loses a worker far more quietly. But loopback charges nothing for a peer,
and a standby, a quicker health check and a longer list of holders are all more peers and more packets. Do the gains hold on machines that [pay for each peer](what-a-small-machine-pays-for.md)?

The smallest cluster that answers it gives each node the target's load: a quarter of Tern on 3 log nodes, 2 relays, 7 stores and 18 workers of one core each, as [before](tern-on-machines-again.md).
Both builds play on the same machines in turn, under one simulator.
