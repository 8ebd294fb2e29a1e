# A left room, a download and the lists of servers needed an unrelated partition

Found by the model-run test of overload. Each waited while a partition had no copy up.

## Cause
Only that partition could say that something does *not* exist: another room of the user's, a file's takedown, or later lists. None may be assumed absent.

## Fix
Workers and the log already keep each partition's roster, which only grows. So the commit that makes such a thing now puts a hint there. Its lack is proof, and a false match only waits.

| Needed for | The roster gains | The answer then comes from |
|---|---|---|
| A former member's sync, pushes, keys and profile | The end of her numbered *absence* | Her account, which keeps her past memberships there. `base/protocol/src/absences.rs` has the steps |
| A download | Each file that is taken down | The roster alone |
| Federation, after all workers have restarted | Each edition of the lists | A copy on another partition, if the roster lacks the next edition |

Taking her out of the roster would not do, since another user may share her entry. A roster from before format 6 says nothing of takedowns, so it is marked apart, and the log reads each again after the finalize.

Each leave now costs a job. The last on a partition costs two more small commits, and `/forget` waits up to 0.7 s for them.

## What is left
After lost history an absence may describe a leave that never happened. The copies of the lists are made again within ten minutes of such a loss.
[Later fixes](bridges-pushers-and-old-rosters.md) have the rest.

## Test
`left_room_stops_its_former_member.py`, `download_needs_a_foreign_partition.py` and `crashed_workers_lack_the_lists.py` in `tests/known_issues/fixed`.
`absence_ends_with_an_invite.py` and `takedowns_outlast_their_partition.py` hold that no answer becomes wrong.
