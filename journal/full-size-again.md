# At full size, after the leader's and the restart's fixes

## On 370 machines

**The question.** [The last runs](the-redesign-on-machines.md) woke thousands of polls late, and their median was five times its limit. The cures were built against a simulation with a price for sending,
and against clusters on one machine, where a peer costs nothing and the feed is a twelfth of the whole. Do they hold with the whole feed, on cores that pay for each peer, and where does a command's time go there?

The smallest cluster that answers it is the last one of 370, so that the figures compare: 3 log nodes, 35 relays, 90 stores and 112 workers of one core each, and 130 simulators.
The simulators were full in that run, and their lateness counted against the server, so this time each has two cores.
