# An event that was found still needed every partition

Found by the model-run test of containment.

**How it showed.** While any partition had no replica up, federation's `/event` got 503, and so did the first step of a registration by token.

**Cause.** Both ask every partition, and waited for all of them.

**Fix.** `Cluster::find_anywhere` returns the first that any partition finds. Only to say that there is none does it need them all.

The lists of a room's aliases, of the directory and of all tokens are still open. They have no way to say that a part is missing. Aliases would need a copy with their room, and a migration.

**Cost.** None.

**Tests.** `fixed/containment/event_by_id_needs_every_partition.py`. The registration has no test of its own.
