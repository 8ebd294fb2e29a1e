# What still needs an unrelated partition

Found by the model-run test of overload. These are open. Each needs a partition of which no copy is up: one copy suffices.

## A forgotten room

Ann left and forgot her only room on a partition. With its three stores dead, a worker that has not loaded her cannot answer her sync, and her keys get 503.
A roster is a lossy set of all who ever had a membership, and nobody else knows that hers is over. No fix was built. These were worked out on paper:

| Option | Trouble |
|---|---|
| Take her out of the roster | Another user may share her entry, and that one's sync would silently lack a room |
| Her account notes that she has left the partition, and a job takes the note back | If the partition dies between an invite and that job, her token passes the invite for good |
| The note has a number, and her return names a hint of that number in its record, so that rosters show it | Sound, since a false match only waits. But rooms are decided side by side, so the note needs a barrier across all of a partition's turns. It must also follow splits and lost history, and a load without that partition serves only tokens from after her leave |

The last is the one to build. A mistake in it would turn a wait into a wrong answer.

## Lists that deny

A download asks one partition whether the file is taken down, and federation needs the lists of servers. Neither may be assumed empty.
Workers lend each other the lists, which does not help if all start anew. Both could be kept in the log, as rosters are. That was not tried.

## Test
`left_room_stops_its_former_member.py`, `download_needs_a_foreign_partition.py` and `crashed_workers_lack_the_lists.py` in `tests/known_issues/containment`.
