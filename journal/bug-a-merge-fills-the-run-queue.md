# The answers to a merge held up other rooms for a second

Found by the model-run test of scale.

## How it showed

A merge of 20,000 memberships was rendered once for its 3,000 readers, on two one-core workers. Other rooms' p99 was still 0.9 s, against 200 ms.

## Cause

Each of those answers still takes about a millisecond to put together and write. All were ready at once, in the one queue of tasks, and each
step of another room's message waited behind them.

## Fix

A request that reads a mass change takes turns from then on: each of its steps first waits in a line of their own, from which a thread takes
four between two looks at its sockets. That p99 was then 0.12 s. Answers with only messages are not affected. A turn lasts for the whole
step, or 200 readers with different `event_fields` would each take a thread, and hold other rooms for 4.7 s.

**Still open:** devices that come from a dead worker are loaded before they read the change, and take no turns for that. Another room's p99 is then 0.6 s.
That this is the cause was read from the code, and no fix has been tried.

## Test

`the_readers_of_a_merge_let_other_tasks_pass` in `crates/sync/worker/tests/sync/floods.rs` counts the answers before another task's step.
`halyard sim time crowded-merge` times it. `devices_that_come_from_another_worker_do_not_let_other_tasks_pass` asserts what is left.
