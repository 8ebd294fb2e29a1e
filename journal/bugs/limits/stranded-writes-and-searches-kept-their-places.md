# Writes and searches that waited for a dead partition kept what others needed

Found by the model-run test of limits.

**How it showed.** While 400 users of a dead partition each uploaded 900 KB, everybody's large writes got 429. While 1,100 members of a room there searched for people, so did everybody's searches. No release had the second.

**Cause.** A body's memory is bounded for each user, and a search's place too. Nothing bounded those that wait for one partition.

**Fix.** Large writes to a partition that is down share 64 MiB of memory, and further ones get 503 before they are sent. A search for people leaves such a partition's rooms out, and says that it is `limited`.

We did not refuse all large writes there. Callers with another way, such as the spool, take it only after a write has waited a moment.

**Cost.** Writes that began before the partition was known to be down are not counted. A refused write might have succeeded, had the partition returned within its patience.

**Test.** `fixed/containment/dead_partitions_writes_and_searches_hold_up_others.py`.
