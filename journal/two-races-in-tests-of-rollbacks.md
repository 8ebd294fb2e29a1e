# Two races in the tests of rollbacks

Both were in a test's set-up, and showed on a busy machine. No assertion changed.

| Test | What went wrong | Now |
|---|---|---|
| `no_read_misses_the_last_commit_that_a_log_lost_and_has_yet_to_order_again`, and three that share its set-up | Any later entry of the partition records the write's position, and the loss is then noticed. A worker causes one when it repeats a slow write, or saves its progress as a sender. Pausing the stores during the write made the test fail, and so did restarting the worker before it | No worker runs between the copy and the rollback, and the write is sent once. The test still gets a 404 if no reign is provisional |
| `newer_disks_that_return_one_at_a_time_wait_for_each_other` | A follower on an old disk had not yet applied the leader's first entry, so it was no rival of the newer disks | The disks return only once every follower has applied it |

`a_remote_message_is_not_acknowledged_while_storage_is_away` failed once because its store's process was gone. The cause was not found.
