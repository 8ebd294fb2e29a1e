# While the archive is down, the loss of every disk costs more than 10 s

Found by a model's reading of the manual.

**Why it stays.** What cannot reach the archive is only on the disks. The bound would hold only if the cluster refused writes after 10 s without its archive, and it promises
to serve while a majority runs. Likewise a partition with no replica up has commits that nobody can read, so no later moment is whole.

The status and an alert name both. That the latest moment could be of a history that was given up [is fixed](the-latest-moment-was-given-up.md).

**Test.** `a_dead_archive_stops_no_write_is_reported_and_catches_up`.
