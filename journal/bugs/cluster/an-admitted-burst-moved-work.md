# An admitted burst moved work

Found by a model's review of the design, from reading.

**How it showed.** A queue admits 1.2 s of backlog on purpose, but that wait entered the node's reading, where 50 ms is late and 200 ms moves work at once. So one burst of writes could move shards or a lead, and the move outlasted the burst.

**Cause.** The gate told the meter how long its next write had been due, whatever had made the backlog.

**Fix.** That wait counts only once writes have waited for 3 s without a break, or the queue has refused one. The wait for a thread and for a partition's leader counts as before. Leaving the queue's wait out altogether would hide a store that is really full, since its rounds stay short.

**Cost.** A store that is only slightly overloaded reads as late up to 3 s later.

**Test.** `an_admitted_burst_does_not_make_its_node_late_and_a_lasting_backlog_does`.
