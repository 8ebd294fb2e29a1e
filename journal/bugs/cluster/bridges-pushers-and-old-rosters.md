# Bridges, new pushers, former members and upgraded workers needed an unrelated partition

Found by the model-run tests of containment and of [the last fixes](what-still-needs-an-unrelated-partition.md). Each waited while a partition had no copy up.

| What | Cause | Fix | Cost |
|---|---|---|---|
| Every bridge, after the workers had restarted | Only one partition had the registry | The spool's keepers hold spare copies. One is good while the roster lacks the next version | Up to 16 small commits for each change |
| The same | A new courier read every partition's queue | It reads only those with a commit after its stored beginning. While one is down, the running courier stores a later beginning | One or two empty transactions in an outage |
| A new pusher | Its key may be another account's, on any partition | Each key is on its partition's roster, so one that lacks it is passed over | One more commit, and a roster entry |
| A former member, after a forcing | Every forcing ended all absences | They last if no disk showed a loss, as stamps do | None |
| Downloads, after an upgrade | Running workers kept rosters that say nothing of takedowns | They read those again after the finalize | One read for each worker and partition |

## What is left
- A bridge still waits for a dead partition that has a commit after its last transaction, if its worker stops within seconds of that death, or for the one that points to its home. It may be owed something from there.
  `tests/known_issues/fixed/containment/bridge_needs_the_partition_of_its_number.py` shows the second.
- An absence ends with a restore, or a forcing that shows a loss. None is made for a leave before the finalize or in a large merge. Only a sweep over all members could make them, at three commits for
  each user and partition, just when a cluster has least to spare. We did not build it.
- After a restore or a forcing, nobody has a partition's roster until one copy has answered. A roster in the backup would have to be of exactly its position, since a later count of a spool would let mail pass.
  Rows are scanned as they now stand, and the archive has no running cluster to ask. We did not build that either.
- A logout needs a dead partition while a worker is silent. The two may be cut off together and still take that session's messages, so an earlier answer could be wrong. Only clocks could tell, and the licences use none.

## Test
`restarted_workers_lack_the_bridges.py`, `new_pusher_needs_every_partition.py` and `room_left_before_a_loss_stops_its_former_member.py` in `tests/known_issues/fixed`, and
`upgraded/running_workers_keep_their_old_rosters.py`. The last line of `an_absence_outlasts_a_forcing_that_lost_nothing_but_not_a_restore` asserts what is left of absences.
