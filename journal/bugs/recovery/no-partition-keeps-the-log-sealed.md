# Any step that failed for one partition kept the whole log sealed

Found again and again by scripts of random rollbacks.

## Cause

The renewal waited for every step of every partition. Each earlier fix made the plan foresee one more case. But groups go on while the command looks at them: they replay
forks, change members and delete copies. So no check before the seal can be complete.

## Fix

When no step has got further for two minutes, forcing lists every planned partition, and renews the log with those that have a leader. That needs only the log, and founds
or gives up no copy. The others stay as they are, and the status names them. No half sheds rows until the other agrees with the log, so a later run can still
[found it from them](forcing-founded-a-parent-empty.md). The command fails, and names the obstacle. The two minutes begin anew with each step, so many splits do not use them up.

| Weighed | Why not |
|---|---|
| Lift the seal, and keep the epoch | Groups that were forced may have lost commits that tokens cover |
| Seal last | A forced log would serve from a shortened history meanwhile |

The log still stays sealed if it loses its own majority, or if no plan can be made any more because disks were exchanged under the command.

Three cases that the plan did not foresee were mended too.

| Case | Cause | Fix |
|---|---|---|
| A wiped store replayed its parent's Raft log, and the lost child never got a leader | By our reading it forked a copy that was no member. Two blank voters joined that history, and counted as its majority | Only a member forks, and a majority needs a voter with entries |
| A child had a majority before the seal, and none after it | By our reading a store waited for a fork from a parent that had moved away. That copy was then deleted, with the id that the child needed | Such a store opens the child at once |
| Two log nodes went back to before a split, and the third was left behind. Forcing said for good that the partitions had just changed | The command took the newest map of any log node, and compared it with the leader's | It takes the leader's |

## Tests

`a_step_that_never_succeeds_leaves_the_log_unsealed_and_costs_no_rows` and `so_is_a_child_that_had_moved_away_and_was_lost_with_the_log`, which showed the first case.
[The seeded check](../../checking-repairs-at-random.md) showed the others.
