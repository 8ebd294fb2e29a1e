# Requests that waited for a user's load closed a worker's gate

Found by the model-run test of containment.

## How it showed
With no replica of a partition up, 400 of its users retried a message or a first sync. A bystander waited up to 5 s and got 429, in waves 25 s apart.

## Cause
Only the task that calls a dead group [steps aside](waiting-closes-the-gate.md). A load runs in a task of its own, so the 25 s of
the requests behind it were taken for a queue.

## Fix
The gate applies the rule itself, which also covers shared reads and missing bodies. If any task of the node waited for a dead group during a request,
and that took over a second, its time is not counted. Shorter waits still close the gate during an outage.

Having every slow load step aside would have opened the gate under real overload too.

## Test
`nor_do_those_for_which_another_task_waits` in `crates/base/cluster/src/route.rs`, and `tests/known_issues/fixed/limits/loads_close_the_gate.py`.
